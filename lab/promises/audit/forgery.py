"""Writes a batch that brokers accept and that no stock producer would send."""
import gzip
import socket
import struct

from .machines import now

# Two records with no key or value. The first one's length says a million bytes, which a broker does not check if they are compressed.
RECORDS = bytes([0x80, 0x89, 0x7A, 0, 0, 0, 1, 1, 0]) + bytes([12, 0, 0, 2, 1, 1, 0])
GZIP = 1


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc ^ 0xFFFFFFFF


def send_false_length(leader, topic, partition):
    """Gives the batch's offset and stamp, or None if it was refused. It speaks version 7 of Produce, with acks=all."""
    checked = struct.pack('>hiqqqhii', GZIP, 1, now(), now(), -1, -1, -1, 2) + gzip.compress(RECORDS)
    batch = struct.pack('>qiibI', 0, 9 + len(checked), -1, 2, crc32c(checked)) + checked
    request = (struct.pack('>hhih', 0, 7, 1, -1) + struct.pack('>hhiih', -1, -1, 20_000, 1, len(topic)) + topic.encode()
               + struct.pack('>iii', 1, partition, len(batch)) + batch)
    with socket.create_connection(leader, timeout=30) as connection, connection.makefile('rb') as answers:
        connection.sendall(struct.pack('>i', len(request)) + request)
        answer = answers.read(struct.unpack('>i', answers.read(4))[0])
    error, offset, stamp = struct.unpack_from('>hqq', answer, 18 + len(topic))
    return None if error else (offset, stamp)
