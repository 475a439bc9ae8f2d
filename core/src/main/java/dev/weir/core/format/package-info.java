/**
 * How what earlier builds stored differs from what this one stores. No other package compares a
 * job's format with any number but the newest.
 */
package dev.weir.core.format;
