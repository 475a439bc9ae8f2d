/** The cluster under test, and the means of damaging its processes, links, clocks and disks. */
package dev.weir.lab.faults.rig;
