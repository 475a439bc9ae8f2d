/** The commands with which users load a cluster and check its results from the outside. */
package dev.weir.tools;
