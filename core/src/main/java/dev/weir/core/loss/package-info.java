/** What the input was seen to hold, and the rules for when it has lost events, or may have. */
package dev.weir.core.loss;
