package dev.weir.gateway.store;

/** An estimate and its bound. What JSON writes as null is NaN, or for {@code high} infinity. */
public record Bound(double estimate, double low, double high) {

  public static final Bound UNDEFINED = new Bound(Double.NaN, Double.NaN, Double.POSITIVE_INFINITY);
}
