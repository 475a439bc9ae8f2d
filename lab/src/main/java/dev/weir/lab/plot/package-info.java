/** The SVG charts in the docs. */
package dev.weir.lab.plot;
