/** What both the generator and the verifier need. */
package dev.weir.tools.common;
