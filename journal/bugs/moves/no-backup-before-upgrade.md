# A job could not be saved before its upgrade (MOVE-6)

Found by an independent test, the outside case `moves/no_backup_before_upgrade`.

**How it showed.** `weir totals save` read everything, and then refused a job of format 5. So there was no backup before an upgrade that cannot be undone.

**Cause.** A load gave the new version the saved one's format, so the save demanded the newest.

**Fix.** The load adds its version in the newest format, with the traits that an upgrade would keep (`JobManifest.movedAs`). That also lets a copy from 0.3.0 load into format 7.

**Tests.** `StoredFormatsTest.aJobThatIsLoadedElsewhere…`, `UpgradeIT.commandsThatOnlyRead…`, and `StoredJobsIT.aCopyThatFormat6Saved…`, which saves and loads a job of format 6.
