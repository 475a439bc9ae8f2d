# Other windows' events diluted a bill's tolerance (TOLERANCE-4)

Found by an independent attempt to break the fixes to bills and tables.

**How it showed.** In event time, a window had 100 valid and 100 invalid events, after 150,000 of an earlier window. Its total was degraded, but `bill`, `recount` and `query` printed 100.

**Cause.** Invalid events were a share of all that was read, which includes the whole `earliness` and `lateness`. So were the late events of each source.

**Fix.** They are a share of the range's own events. An invalid event whose time is good belongs where that time says, and one with no time belongs where it arrived.
Junk that came just outside the range may still be its own. Taking all of that would refuse an hour's bill at a 25th of the tolerance under `lateness: 24h`.
So other windows take as much of a pane's junk as they have of its events, and the bill takes the rest. Totals know no invalid event's time, and still take all.

**Tests.** Three in `BillShortfallsTest`, from `otherWindowsEventsHideNoneOfABillsInvalidOnes` on.
