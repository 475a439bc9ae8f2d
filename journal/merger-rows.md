# Bounding a merger's rows

**Problem.** A merger bounded its strata, and each stratum's rows, but not their product. A review
found it, and a measurement confirmed it: one exact window of 1,000,000 events in 4,000 strata, with a
breakdown by a field of 100,000 values. Its partials took 61 MB, well inside their allowance, but the
merged rows took 324 MB and the result 241 MB more, before any JSON. The default heap is 1 GB, and the
standby and every successor would draft the same window.

**Options.** Only the last was built.

- Charge each stratum for a full reservoir. Most reservoirs in a flood are nearly empty, so this would
  send strata to the overflow, which costs the main query its accuracy, for memory never used.
- Count the strata first and divide. It reads every partial twice, and has the same waste.
- Halve every reservoir whenever the rows held pass four times the room. A priority sample that is
  shrunk is the sample that the smaller reservoir would have drawn, so the estimator is unchanged. It
  follows from the partials and the room, which replay already has.

**Result.** The same window, with room for 55,000 strata: 28 MB of rows and 32 MB of result. The
breakdown lists 80,358 groups instead of 996,803, and `unlisted` covers the rest.
