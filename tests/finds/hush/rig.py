"""A presenter whose pictures bear their time calls by RTMP, through a proxy that can stall."""
import contextlib
import re
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(sys.argv[1]).resolve().parents[1] / "tests/finds/shelves"))
import kit  # noqa: E402


def proxy(is_open, rate):
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(500 if rate else 65536):
                is_open.wait()
                sink.sendall(data)
                time.sleep(len(data) / rate if rate else 0)

    near = socket.create_server(("127.0.0.1", 1936)).accept()[0]
    far = socket.create_connection(("127.0.0.1", 1935))
    threading.Thread(target=pump, args=(far, near), daemon=True).start()
    pump(near, far)


def present(url, zero, sound, is_still):
    """Ten bars give tenths of a second, from 30 s before `zero`."""
    command = "ffmpeg -v quiet -probesize 32 -f rawvideo -pix_fmt gray -s 320x180 -framerate 30".split()
    command += ["-use_wallclock_as_timestamps", "1"] * (not sound) + ["-i", "-"]
    command += "-f lavfi -i sine -c:a aac".split() * sound
    command += "-fps_mode vfr -c:v libx264 -preset ultrafast -tune zerolatency -g 30 -pix_fmt yuv420p -f".split()
    form = "flv" if url.startswith("rtmp") else "mpegts"
    process = subprocess.Popen([*command, form, url], stdin=subprocess.PIPE, bufsize=0)
    due = time.monotonic()
    with contextlib.suppress(OSError):
        while True:
            code = int((due - zero + 30) * 10)
            if not is_still(due - zero):
                process.stdin.write(b"".join(bytes([255 * (code >> bit & 1)]) * 32 for bit in range(10)) * 180)
            due += 1 / 30
            time.sleep(max(0, due - time.monotonic()))


def spans(times, step):
    found = []
    for each in sorted(times):
        if found and each - found[-1][1] <= step:
            found[-1][1] = each
        else:
            found.append([each, each])
    return found


def lecture(campus, stalls=(), sound=False, paused=True, still=(0, 0), away=None, rate=0, lead=10, end=30,
            by="rtmp", more=()):
    """Gives the times of the pictures and the captions that students get. All are seconds from `--record`."""
    campus.open()
    campus.environment["HOLDFAST_INGEST_RTMP_LISTEN"] = "127.0.0.1:1935"
    campus.serve("ingest", "--id", 1, "--listen", "127.0.0.1:9000")
    campus.start_recorders((1, 2))
    is_open = threading.Event()
    is_open.set()
    threading.Thread(target=proxy, args=(is_open, rate), daemon=True).start()
    name = campus.book("law", *["--record"] * (not paused), *["--input", kit.Presenter.INPUT] * (by == "udp"))
    time.sleep(3)
    keys, link = campus.api(f"/lectures/{name}/keys", b""), campus.ticket("--stream", "law")
    url = keys["presenter_urls"][0] if by == "srt" else kit.Presenter.INPUT
    if by == "rtmp":
        url = f"rtmp://127.0.0.1:1936/{name}?key={keys['presenter_key']}"
    zero = time.monotonic() + lead + 1.05 - time.time() % 1
    threading.Thread(target=present, daemon=True, args=(
        url, zero, sound, lambda at: still[0] < at < still[1])).start()
    steps = [(0, campus.book, "law", "--record"), *more]
    steps += [(at + 0.5, campus.caption, name, f"line {at} said") for at in range(-2, end - 1)]
    for start, stop in stalls:
        steps += [(start, is_open.clear), (stop, is_open.set)]
    if away:
        steps += [(away[0], kit.stop, campus.control, signal.SIGKILL), (away[1], campus.start_control)]
    for at, step, *arguments in sorted(steps, key=lambda each: each[0]):
        time.sleep(max(0, zero + at - time.monotonic()))
        step(*arguments)
    time.sleep(1.5)
    campus.do("lecture", "end", name)
    kit.until("the copy", lambda: campus.whole(1, link, name), 25)
    copy = campus.site(1) + campus.offered(1, link)[0]["url"]
    data = subprocess.run(["ffmpeg", "-v", "error", "-i", copy + "index.m3u8", "-map", "0:v:0", "-vf",
                           "scale=10:1:flags=area", "-pix_fmt", "gray", "-f", "rawvideo", "-"],
                          capture_output=True, check=True).stdout
    pictures = {(sum((data[at + bit] > 128) << bit for bit in range(10)) - 300) / 10 for at in range(0, len(data), 10)}
    return pictures, set(map(int, re.findall(rb"line (-?\d+) said", kit.fetch(copy + "captions.vtt")[1])))
