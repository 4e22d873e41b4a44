"""A small RTMP publisher, which sends FLV tags just as it is given them, and a measure of a recording."""
import contextlib
import socket
import struct
import subprocess
import threading
import time

SOUND, PICTURE = 8, 9


def make_tags(path, coding="", seconds=16, picture="testsrc2=s=320x180:r=15,hue=s=0"):
    """Gives each tag's type, time in ms and body."""
    subprocess.run(["ffmpeg", "-y", "-v", "error", "-f", "lavfi", "-i", picture, "-f", "lavfi", "-i", "sine=r=44100",
                    *f"-t {seconds} -c:v libx264 -preset veryfast -g 30 -bf 0 -pix_fmt yuv420p -c:a aac".split(),
                    *coding.split(), path], check=True)
    data, at, tags = path.read_bytes(), 13, []
    while at < len(data):
        size = int.from_bytes(data[at + 1:at + 4], "big")
        if data[at] in (SOUND, PICTURE):
            tags.append((data[at], int.from_bytes(data[at + 4:at + 7], "big"), data[at + 11:at + 11 + size]))
        at += 15 + size
    return tags


def amf(value):
    if value is None:
        return b"\5"
    if isinstance(value, str):
        return b"\2" + struct.pack(">H", len(value)) + value.encode()
    if isinstance(value, dict):
        return b"\3" + b"".join(amf(name)[1:] + amf(each) for name, each in value.items()) + b"\0\0\x09"
    return b"\0" + struct.pack(">d", value)


def publish(lecture, tags, first_ms=0, stall=(0, 0)):
    """Sends in real time, but nothing between the two times of `stall`. Gives how the call ended."""
    link = socket.create_connection(("127.0.0.1", 1935))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    link.sendall(b"\3" + bytes(1536))
    link.sendall(link.recv(3073, socket.MSG_WAITALL)[1:1537])

    def drain():
        with contextlib.suppress(OSError):
            while link.recv(4096):
                pass

    def send(kind, ms, body, stream=1):
        link.sendall(bytes([{1: 2, SOUND: 4, PICTURE: 6}.get(kind, 3)]) + min(ms, 0xffffff).to_bytes(3, "big")
                     + len(body).to_bytes(3, "big") + struct.pack("<BI", kind, stream)
                     + (ms.to_bytes(4, "big") if ms >= 0xffffff else b"") + body)
    threading.Thread(target=drain, daemon=True).start()
    send(1, 0, (1 << 20).to_bytes(4, "big"), 0)
    for stream, *command in ((0, "connect", 1, {"app": f"{lecture.id}?key={lecture.key}", "tcUrl": lecture.rtmp}),
                             (0, "createStream", 2, None), (1, "publish", 3, None, "", "live")):
        send(20, 0, b"".join(map(amf, command)), stream)
        time.sleep(0.2)
    began = time.monotonic()
    try:
        for kind, ms, body in tags:
            time.sleep(max(0, began + (stall[1] if stall[0] < ms < stall[1] else ms) / 1000 - time.monotonic()))
            send(kind, (ms + first_ms) % 2**32, body)
        link.shutdown(socket.SHUT_RDWR)
    except OSError:
        return f"hung up on after {time.monotonic() - began:.0f} s"
    return "sent to its end"


def measure(film, original):
    """For how many seconds the film has a picture that moves, one that is unlike all of the original's, and sound."""
    def decoded(path, how, size):
        data = subprocess.run(["ffmpeg", "-i", path, *how.split(), "-"], capture_output=True).stdout
        return [data[at:at + size] for at in range(0, len(data), size)]

    def distance(one, other):
        return sum(abs(a - b) for a, b in zip(one, other)) / len(one)
    small = "scale=32:18 -pix_fmt gray -f rawvideo"
    pictures, sent = decoded(film, f"-vf fps=2,{small}", 576), decoded(original, f"-vf {small}", 576)
    return {"moving s": sum(distance(*pair) > 1 for pair in zip(pictures, pictures[1:])) / 2,
            "garbled s": sum(all(distance(each, other) > 5 for other in sent) for each in pictures) / 2,
            "sound s": sum(max(half) > 129 for half in decoded(film, "-ac 1 -ar 4000 -f u8", 2000)) / 2}
