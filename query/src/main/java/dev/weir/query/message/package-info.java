/** The wording of errors: why an event is invalid, and what a misspelt name may have meant. */
package dev.weir.query.message;
