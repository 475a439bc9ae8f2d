/** A result's rows as blocks of columns: their bytes, their JSON, and how both are published. */
package dev.weir.engine.block;
