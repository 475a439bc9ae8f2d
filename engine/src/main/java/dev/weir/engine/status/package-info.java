/** What nodes say about themselves on the status topic. */
package dev.weir.engine.status;
