/**
 * The two kinds of {@link dev.weir.engine.LogClock}: {@link dev.weir.engine.clock.BrokerClock} and
 * {@link dev.weir.engine.clock.AcknowledgementClock}.
 */
package dev.weir.engine.clock;
