/** What an input format implements if it can only decode a whole event. */
package dev.weir.query.format;
