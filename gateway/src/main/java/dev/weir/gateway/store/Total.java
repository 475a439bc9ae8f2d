package dev.weir.gateway.store;

import java.util.List;

/** The totals of one group, with a bound for each of {@link Totalling#measures}. */
public record Total(Group group, List<Bound> bounds, List<String> reasons) {}
