/** Getting a new node's code compiled by the JIT before the node is given work. */
package dev.weir.engine.warm;
