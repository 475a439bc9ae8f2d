/**
 * A load that costs almost no CPU, and a judge that never reads the input log.
 *
 * <p>A {@link dev.weir.lab.firehose.LoadPump} compresses a pool of record batches once, and then
 * sends random ones as they are. It notes the broker's stamp in each acknowledgement, and so knows
 * each window's true sums, which it writes to a topic. A {@link dev.weir.lab.firehose.ResultJudge}
 * compares results with those sums as they arrive. So the input need not be kept, and one machine
 * can carry millions of events a second for hours.
 */
package dev.weir.lab.firehose;
