/** The threads that send readers' progress, plan rescues and follow those plans. */
package dev.weir.engine.rescue;
