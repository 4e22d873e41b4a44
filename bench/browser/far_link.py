#!/usr/bin/env python3
"""Makes 127.9.0.2 another name of 127.0.0.1, at the far end of a lossy link, for TCP as well as UDP.

It takes over the loopback addresses, so run it only in a network namespace of its own.
Usage: far_link.py ROUND_TRIP_MS LOSS_PERCENT
"""

import fcntl
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections import deque
from pathlib import Path

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def open_tunnel() -> int:
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"far", IFF_TUN | IFF_NO_PI))
    Path("/proc/sys/net/ipv4/conf/far/route_localnet").write_text("1")
    subprocess.run(["ip", "-batch", "-"], check=True, text=True, input="""
        link set lo up
        link set far up txqueuelen 10000
        route delete local 127.0.0.0/8 table local
        route add 127.9.0.2 dev far src 127.0.0.1""")
    return tunnel


def main() -> None:
    one_way_s, loss = float(sys.argv[1]) / 2000, float(sys.argv[2]) / 100
    tunnel = open_tunnel()
    print("ready", flush=True)
    under_way: deque[tuple[float, bytes]] = deque()
    while True:
        wait = max(under_way[0][0] - time.monotonic(), 0) if under_way else None
        if select.select([tunnel], [], [], wait)[0]:
            packet = os.read(tunnel, 2048)
            if packet[0] >> 4 == 4 and random.random() >= loss:
                # Swapping the addresses turns it round, and changes no checksum.
                turned = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                under_way.append((time.monotonic() + one_way_s, turned))
        while under_way and under_way[0][0] <= time.monotonic():
            os.write(tunnel, under_way.popleft()[1])


if __name__ == "__main__":
    main()
