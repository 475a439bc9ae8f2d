# Runs

`scripts/journal-index` writes this page.

- [The runs on 904 machines](904-machines.md)
- [What does a broker's death cost, and how much of that is Kafka's?](a-dead-broker.md)
- [A run of the suite on a host that stalled](a-suite-on-a-stalling-host.md)
- [A thousand nodes](a-thousand-nodes.md)
- [How soon is a job on time again after a slowdown?](after-a-slowdown.md)
- [An audit of the promises](audit.md)
- [The baseline](baseline.md)
- [The benchmarks of 0.3.0](benchmarks-of-0-3-0.md)
- [The black-box cases of earlier bugs, on the rebuilt path](bug-cases-on-the-new-path.md)
- [What the fixes since 0.2.0 cost the main job](cost-of-the-fixes.md)
- [Earlier benchmark runs](earlier-benchmarks.md)
- [What each fault cost](fault-costs.md)
- [What breaks at the limits?](faults-and-many-nodes.md)
- [The first whole runs of the suite on format 6](first-runs-of-format-6.md)
- [The first runs of the rebuilt reader, merger and close](first-runs-of-the-new-path.md)
- [The large load at full size, once small skips are gone](full-size-after-the-tail.md)
- [The large load at full size, on the rebuilt path](full-size-on-the-new-path.md)
- [The large load at full size, with smaller partials](full-size-with-smaller-partials.md)
- [Kestrel's whole burst](full-size.md)
- [What did independent tests find at the limits?](independent-tests-at-the-limits.md)
- [What did independent tests find in 0.3.0, and in its fixes?](independent-tests-of-0-3-0-and-its-fixes.md)
- [Several sources and followed tables, attacked](inputs-attacked.md)
- [The large load](large-load.md)
- [The last runs of the round of fixes](last-runs.md)
- [A day's backlog, long names, and nodes that come and go](long-outages-and-long-runs.md)
- [Long totals under load, and the answers that were not right](long-totals-under-load.md)
- [The Yahoo job and an access log, measured](other-jobs-measured.md)
- [The check of promises at `0566e733`, with all 41 scenarios](promises-check-of-all-scenarios.md)
- [The check of promises on the rebuilt path, at `522a2f86`](promises-check-of-the-new-path.md)
- [The check of promises at `a4052a290`, with six new scenarios](promises-check-of-the-release.md)
- [What the check of promises has found](promises-check.md)
- [The benchmarks of 0.2.0](release-benchmarks.md)
- [The last check of 0.2.0](release-check.md)
- [A review of the tests that changed after `a85f4f5d`](review-of-changed-tests.md)
- [A second reading of the tests that changed after `62c35477`, and of those eased before it](review-of-tests-changed-after-0-3-0.md)
- [A review of the tests that changed with the work on faults at peak](review-of-tests-for-faults-at-peak.md)
- [A review of the tests that changed after `cf026fb1`](review-of-tests-for-format-6.md)
- [A review of the tests that changed with the faster close](review-of-tests-for-the-faster-close.md)
- [A review of the tests that changed with the fixes at the limits](review-of-tests-for-the-limits.md)
- [A review of the tests that changed with the new main path](review-of-tests-for-the-new-path.md)
- [A second reading of the tests that changed after `23395602e`](review-of-the-last-changed-tests.md)
- [Scaling out on separate machines](scale.md)
- [What was seen in single runs, and has no test](seen-in-trials.md)
- [Three soaks with ids that never come back](soak.md)
- [A user's trial of `weir query`, `weir remove` and the dashboard](trial-of-query-and-remove.md)
- [A trial of sketches, the reader by columns, compacted tables and zones](trial-of-sketches-and-reader.md)
- [Trials of bills, rollups and the faster reader](trials-of-bills-and-reader.md)
- [Trying to break budgets, and the fixes that nobody had attacked](trying-budgets-and-the-last-fixes.md)
- [Trying to break `unique`, `priority: low` and `each`](trying-copies-and-lists.md)
- [Trying to break deletion, ownership of topics, corrections and the brokers' vote](trying-deletion-ownership-and-corrections.md)
- [Trying to break the count of late events](trying-late-events.md)
- [Trying to break moves, totals by step, copies in doubt and regions](trying-moves-steps-and-regions.md)
- [Trying to break the reading of other programs' input](trying-other-programs-input.md)
- [Trying to break overloaded mergers, mixed builds and the refusal of topics](trying-overload-and-mixed-builds.md)
- [An independent test of smaller partials, two replicas and reordered rows](trying-smaller-partials.md)
- [Trying to break the rules on doubt, cuts and unused events](trying-the-three-rules.md)
- [Trying to break the upgrade to format 6](trying-the-upgrade.md)
- [Upgrading a running `a85f4f5d`](upgrade-trial.md)
