/** The kinds of fault, and whom each can be aimed at. */
package dev.weir.lab.faults.model;
