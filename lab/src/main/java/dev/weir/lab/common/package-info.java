/** Small things that several of the lab's commands need. */
package dev.weir.lab.common;
