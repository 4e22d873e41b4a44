"""Sends all of an MPEG-TS file over RTP, to its last byte. Usage: rtp_sender.py FILE HOST:PORT"""
import socket
import struct
import sys
import time
from pathlib import Path

PAYLOAD_BYTES = 7 * 188
VERSION_2, MPEG_TS = 0x80, 33

data = Path(sys.argv[1]).read_bytes()
host, port = sys.argv[2].split(":")
with socket.socket(type=socket.SOCK_DGRAM) as sender:
    for number, start in enumerate(range(0, len(data), PAYLOAD_BYTES)):
        header = struct.pack("!BBHII", VERSION_2, MPEG_TS, number, number * 270, 1)
        sender.sendto(header + data[start:start + PAYLOAD_BYTES], (host, int(port)))
        time.sleep(0.003)
