/** The record of a fault run, and the pure functions that hold it to the promises. */
package dev.weir.lab.faults.judge;
