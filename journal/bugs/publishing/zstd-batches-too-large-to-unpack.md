# A zstd batch that librdkafka could not unpack

Found by reading results with a Python consumer, before the large batches were released.

**How it showed.** With `results_codec: zstd` and six queries of 51,000 rows each, a consumer on librdkafka 2.0.2 stopped at one batch
with `_BAD_COMPRESSION`. Kafka's Java consumer has no such limit, so no test saw it.

**The cause.** A batch ended only with a run of blocks, or near 16 MB after compression. Each query's last run shares its batch with the next
query's first, so those six took one batch of 10 MB, which was over 100 MB unpacked. A streamed zstd frame does not say its size. librdkafka then
triples its buffer until the records fit, and gives up once that passes `receive.message.max.bytes`, which is 100 MB by default.

**The fix.** A zstd batch ends before it has 32 MB of records, which is under a third of that limit. It costs one more round trip for each 32 MB.
Other codecs are as they were.

**A wrong guess.** One large query was tried first, with 72,000 to 112,000 rows, long names or nine measures. All could be read, since a run has at most twelve blocks.

**Test.** `ResultBatchesTest.theResultsOfManyQueriesShareNoZstdBatchThatLibrdkafkaCouldNotUnpack` had a batch of 45 MB without the fix.

## With a broker that compresses (OTHERS-7)

An independent test set `compression.type=zstd` on the brokers. Four queries of 45,000 rows then shared one LZ4 batch of 114 MB unpacked, which the broker made into zstd, and librdkafka read none of its rows.

The limit of 32 MB now holds for every codec. Setting `compression.type=producer` on the results topic would not have covered a topic that an administrator makes. The cost is one more round trip for each 32 MB of a shard's JSON, which is some 80,000 rows of the pacing query.

Weir's own zstd frames now also state their size, since kafka-python 2.0.2 unpacks at most 1 MiB of one that does not. A frame that a broker makes still lacks it.

**Tests.** The test above runs with three codecs, and `aZstdFrameStatesItsSize`.
