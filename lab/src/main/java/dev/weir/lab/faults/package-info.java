/** Breaks a real cluster under load, and records what happens. See docs/internals/testing.md. */
package dev.weir.lab.faults;
