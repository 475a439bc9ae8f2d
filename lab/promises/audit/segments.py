"""Reads the files in which brokers keep their logs."""
import os
import struct


def batches(segment):
    """The headers of the batches in one of Kafka's log files."""
    with open(segment, 'rb') as log:
        while len(header := log.read(61)) == 61:
            first, length, _, _, _, flags, more, _, stamp, producer = struct.unpack_from('>qiibIhiqqq', header)
            yield {'first': first, 'last': first + more, 'stamp': stamp, 'producer': producer, 'marker': bool(flags & 32)}
            log.seek(length - 49, os.SEEK_CUR)
