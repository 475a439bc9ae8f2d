# The project's own checks passed what was wrong (QUERY-12, GATEWAY-18)

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `weir verify` exited 0 for an exact result of averages with none of its 8 rows (`query/verify_no_rows`) | Such a query has no `unlisted`, and that was taken for an open bound | If every event was decoded and nothing is flagged, every group must have a row | `RemovedRowsTest` |
| `weir verify` excused any refused bill if one window missed input | It did not look at the reason | That flag excuses only a refusal for lost input | `RecountCommandAuditTest` |
| `weir faults` deleted 15,239 acknowledged events before it had checked them, which could also fail `FaultsIT` | It deleted by time, and an acknowledgement can be heard much later | It deletes nothing from the first offset that is unchecked | `GeneratorLoadSourceTest` |
| The Java client that the docs offer had 8 compile errors | `job_version` was added to each operation | The example passes it | `scripts/test-integrations clients` |

`weir verify` still leaves out the totals of breakdowns, and believes a refusal for lost input beside a flagged window.

**Cost.** None.
