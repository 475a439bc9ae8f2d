/** {@code weir generate}: plays modelled traffic into a topic in real time. */
package dev.weir.tools.generate;
