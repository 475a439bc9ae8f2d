# Alerts and exports ignored `results_codec` (OTHERS-10)

Found by an independent test with KafkaJS 2.2.4, which has no LZ4.

**How it showed.** With `results_codec: gzip`, it read results, and crashed on alerts and on both kinds of export.

**Cause.** Only the batches that Weir packs itself followed the setting. Every transactional producer had LZ4.

**Fix.**

- Alerts are few and small, and their writer outlives a job's versions. They are not compressed.
- An export has the job's codec, and starts again from its last commit if that changes. Under `zstd` it has gzip, as does a replay, since Kafka's producer does not [state a frame's size](zstd-batches-too-large-to-unpack.md).
- Brokers with a `compression.type` packed everything again in their own codec. The topics that users read are now created with `producer`, where the cluster allows it.

**A wrong guess.** Late marks were listed with this bug, since their producer has LZ4 too. But Weir packs them itself, uncompressed, and the check of their codec passed without any change.

**Cost.** An export under `gzip` or `zstd` spends more CPU on packing, which was not measured. Topics that exist are left as they are, since their codec may be the operator's choice.

**Tests.** `ExportIT.aClientWithoutLz4…`, on a broker that compresses with zstd. `BudgetsIT.eachAlertIsWrittenOnce…` and `LateMarkIT.aResultThatAnotherTransactionHeldBack…` now check the codecs too.
