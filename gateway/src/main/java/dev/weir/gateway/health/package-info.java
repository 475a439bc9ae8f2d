/**
 * Works out what is wrong with a job, for whoever is on call. {@link
 * dev.weir.gateway.health.TroubleDetector} turns {@link dev.weir.gateway.health.HealthEvidence}
 * into {@link dev.weir.gateway.health.Trouble}s, and the dashboard, the metrics and {@code weir
 * status} all show those, so they cannot disagree.
 */
package dev.weir.gateway.health;
