# A full temporary folder ended a node at its first zstd batch (STRESS-7)

Found by an independent trial of full disks.

**Cause.** The libraries for zstd and snappy unpack native code into `java.io.tmpdir` at first use. The `LinkageError` ended the node, and any producer could choose the moment.

**Fix.** `NativeCodecs` loads both as a node starts. If that folder has no room then, it tries `/var/tmp` and `/dev/shm`.
If none will do, it loads the copies that the build unpacks into `lib/native`. Those are for Linux on x86-64 and ARM64, and add 2 MB to a release.
They come last, since the libraries know more systems, such as those with musl, and snappy can be tried only once.

**Tests.** `NativeCodecsTest` runs each codec in a new process, with the fix and without. The node of `OrdinaryClientsIT.everyCodecIsRead…` has no folder for them at all.
