/** Breaks a real cluster under load, and records what happens. See docs/faults.md. */
package dev.weir.lab.faults;
