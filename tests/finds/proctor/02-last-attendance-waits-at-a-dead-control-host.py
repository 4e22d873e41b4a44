#!/usr/bin/env python3
"""A student watches while three control hosts are down. One returns, and the relay that holds that is retired.

The other two stay hung. CONTROL=1 has them refuse connections instead.
"""
import contextlib
import socket
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../upkeep"))
import kit  # noqa: E402


def hang(listener, gave_up):
    def hear(call):
        heard = b""
        with call, contextlib.suppress(OSError):
            while part := call.recv(65536):
                heard += part
        if b"/stays" in heard:
            gave_up.set()

    while True:
        threading.Thread(target=hear, args=[listener.accept()[0]], daemon=True).start()


def play(campus):
    campus.configure("attendance_days = 30")
    campus.hosts.write_text(campus.hosts.read_text().replace(
        '"127.0.0.1:7404"', '"127.0.0.1:7405", "127.0.0.1:7406", "127.0.0.1:7404"'))
    campus.open()
    lecture = campus.book("physics", "--input", "test", end=65)
    link = campus.ticket("--stream", "physics", "--for", "s1024")
    time.sleep(3)
    kit.stop(campus.control)
    gave_up = threading.Event()
    for port, event in () if kit.CONTROL else ((7405, threading.Event()), (7406, gave_up)):
        threading.Thread(target=hang, args=(socket.create_server(("127.0.0.1", port)), event), daemon=True).start()
    student = campus.watch(link)
    time.sleep(25)
    kit.stop(student)
    time.sleep(max(0, campus.zero + 70 - time.time()))
    file, = campus.folder.rglob("relay-*.attendance")
    # Just after one of its tries.
    gave_up.clear()
    assert kit.CONTROL or gave_up.wait(40), "the relay did not try"
    time.sleep((file.stat().st_mtime + 0.2 - time.time()) % 5 if kit.CONTROL else 0.2)
    campus.start_control()
    began = time.monotonic()
    code, text = campus.run("host", "retire", file.stem)
    print(f"`host retire` took {time.monotonic() - began:.1f} s")
    if code == 0:
        kit.stop(campus.relays[int(file.stem[-1])])
    time.sleep(10)
    rows = campus.do("attendance", "--lecture", lecture).splitlines()[1:]
    return bool(rows) or code != 0, (
        f"expected the student's row; `host retire` gave {code} and {text.splitlines()[-1]!r}, and the rows are {rows}")


kit.main(kit.Campus, play)
