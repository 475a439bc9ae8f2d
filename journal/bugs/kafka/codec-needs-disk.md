# A full temporary folder ended a node at its first zstd batch (STRESS-7)

Found by an independent trial of full disks.

**Cause.** The libraries for zstd and snappy unpack native code into `java.io.tmpdir` at first use. The `LinkageError` ended the node, and any producer could choose the moment.

**Fix.** `NativeCodecs` loads both as a node starts. If that folder has no room then, it tries `/var/tmp` and `/dev/shm`.
If none will do it warns, and a batch that needs the code still ends the node.

**Test.** `NativeCodecsTest`, which runs each codec in a new process, with the fix and without. What is left is its expected failure, `aCodecNeedsNoFolderAtAll`.
A fix would unpack both libraries when Weir is built or prepared, or fall back on decoders in Java.
