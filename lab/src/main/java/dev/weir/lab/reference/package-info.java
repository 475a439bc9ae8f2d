/** Writes the manual's pages of commands, metrics and the API from the code. */
package dev.weir.lab.reference;
