/** Computing past results again, bit for bit, from the input and the decisions topic. */
package dev.weir.engine.replay;
