"""An RTSP server on loopback for one client, which prints its URL. Usage: rtsp_camera.py H264_FILE tcp|udp|bare STALL_S
[equal|unmarked|idle|av1]

It sends the file's pictures over RTP at once, and then nothing. It stalls in the middle of the last.
Over UDP, a stranger sends a packet of its own under each number first.
A bare camera uses UDP, names no ports of its own, and says goodbye over RTCP.
The stranger is then on another host, and says it first.
With `equal` it cuts a picture into packets of one size, as a browser does. With `unmarked` it sets no marker bit.
With `idle` it answers its first two clients that nobody is publishing. With `av1` it offers that codec.
"""
import math
import re
import socket
import struct
import sys
import time
from pathlib import Path

CODEC = "AV1" if "av1" in sys.argv else "H264"
SDP = f"v=0\r\nc=IN IP4 127.0.0.1\r\nm=video 0 RTP/AVP 96\r\na=rtpmap:96 {CODEC}/90000\r\n"
FRAGMENT_BYTES = 1000
GOODBYE = struct.pack(">BBHI", 0x81, 203, 1, 1) * 2


def payloads(unit: bytes) -> list[bytes]:
    """RFC 6184's FU-A, for a unit that needs it."""
    if len(unit) <= FRAGMENT_BYTES:
        return [unit]
    size = math.ceil(len(unit) / math.ceil(len(unit) / FRAGMENT_BYTES)) if "equal" in sys.argv else FRAGMENT_BYTES
    starts = range(1, len(unit), size)
    return [bytes([unit[0] & 0xE0 | 28, (at == 1) << 7 | (at == starts[-1]) << 6 | unit[0] & 31])
            + unit[at:at + size] for at in starts]


def is_slice(unit: bytes) -> bool:
    return unit[0] & 31 in (1, 5)


def send(port: int) -> None:
    units = re.split(b"\0?\0\0\1", Path(sys.argv[1]).read_bytes())[1:]
    count, stamp = 0, 0
    for unit, following in zip(units, [*units[1:], b"\0\0"]):
        # A picture's first slice begins at macroblock 0, which is coded as a set bit.
        ends_picture = is_slice(unit) and not (is_slice(following) and following[1] < 0x80)
        for index, payload in enumerate(payloads(unit)):
            if unit is units[-1] and index == 1:
                time.sleep(float(sys.argv[3]))
            count += 1
            is_last = ends_picture and index == len(payloads(unit)) - 1 and "unmarked" not in sys.argv
            packet = struct.pack(">BBHII", 0x80, is_last << 7 | 96, count, stamp, 1) + payload
            if port:
                stranger.sendto(packet[:12] + b"\x09\x10", ("127.0.0.1", port))
                link.sendto(packet, ("127.0.0.1", port))
            else:
                client.sendall(struct.pack(">cBH", b"$", 0, len(packet)) + packet)
        stamp += 3000 if ends_picture else 0


link = socket.socket(type=socket.SOCK_DGRAM)
link.bind(("127.0.0.1", 0))
stranger = socket.socket(type=socket.SOCK_DGRAM)
stranger.bind(("127.0.0.2" if sys.argv[2] == "bare" else "127.0.0.1", 0))
server = socket.create_server(("127.0.0.1", 0))
print(f"rtsp://127.0.0.1:{server.getsockname()[1]}/screen", flush=True)
for _ in range(2 if "idle" in sys.argv else 0):
    with server.accept()[0] as early:
        early.recv(4096)
        early.sendall(b"RTSP/1.0 404 Not Found\r\nCSeq: 1\r\n\r\n")
client, request, port = server.accept()[0], "", 0
for line in client.makefile(newline=""):
    request += line
    if line != "\r\n":
        continue
    status = "461 Unsupported Transport" if "AVP/TCP" in request and sys.argv[2] != "tcp" else "200 OK"
    answer = f"RTSP/1.0 {status}\r\n" + "".join(re.findall(r"(?:CSeq|Transport): .*\n", request)) + "Session: 1\r\n"
    if asked := re.search(r"client_port=(\d+)", request):
        port = int(asked[1])
    if asked and sys.argv[2] != "bare":
        answer = answer.replace("client_port", f"server_port={link.getsockname()[1]};client_port")
    body = SDP if request.startswith("DESCRIBE") else ""
    client.sendall(f"{answer}Content-Length: {len(body)}\r\n\r\n{body}".encode())
    if request.startswith("PLAY"):
        if sys.argv[2] == "bare":
            stranger.sendto(GOODBYE, ("127.0.0.1", port + 1))
        send(port)
        if sys.argv[2] == "bare":
            time.sleep(0.5)
            link.sendto(GOODBYE, ("127.0.0.1", port + 1))
    request = ""
