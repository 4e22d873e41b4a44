#!/usr/bin/env python3
"""A private slide and tone end a second before recording is turned on. The booking's input is a live HLS playlist.

FAULT=srt has a presenter call an ingest host with a latency of LATENCY_MS, and end them 0.1 s before.
FAULT=rtmp has one call by RTMP, whose packets wait for 2.7 s across the switch.
CONTROL=1 waits 15 s between the two.
"""
import contextlib
import os
import socket
import subprocess
import sys
import threading
import time

import rigs

FAULT = rigs.use("shelves")
from kit import CONTROL, Campus, Presenter, loud_seconds, main, red_pictures, until  # noqa: E402


def proxy(is_open):
    def pump(source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                is_open.wait()
                sink.sendall(data)

    near = socket.create_server(("127.0.0.1", 1936)).accept()[0]
    far = socket.create_connection(("127.0.0.1", 1935))
    threading.Thread(target=pump, args=(far, near), daemon=True).start()
    pump(near, far)


def play(campus):
    campus.open()
    campus.serve("agent-2", "--id", 2, "--max-leaders", 4, "--address", "127.0.0.3:7500", "--threads", 1)
    campus.environment["HOLDFAST_INGEST_RTMP_LISTEN"] = "127.0.0.1:1935"
    campus.serve("ingest", "--id", 1, "--listen", "127.0.0.1:9000")
    campus.start_recorders((1, 2))
    is_open = threading.Event()
    is_open.set()
    if FAULT == "rtmp":
        threading.Thread(target=proxy, args=(is_open,), daemon=True).start()
        lecture = campus.book("law")
        time.sleep(4)
        key = campus.api(f"/lectures/{lecture}/keys", b"")["presenter_key"]
        presenter = Presenter(f"rtmp://127.0.0.1:1936/{lecture}?key={key}", "flv")
    elif FAULT:
        lecture = campus.book("law")
        time.sleep(3)
        url = campus.api(f"/lectures/{lecture}/keys", b"")["presenter_urls"][0]
        presenter = Presenter(f"{url}&latency={os.environ.get('LATENCY_MS', 4000)}000")
    else:
        site = campus.folder / "site"
        site.mkdir()
        subprocess.Popen([sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", site, "8000"],
                         stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        presenter = Presenter(str(site / "live.m3u8"), "hls")
        time.sleep(12)
        lecture = campus.book("law", "--input", "live:http://127.0.0.1:8000/live.m3u8")
    link = campus.ticket("--stream", "law")
    until("a live lecture", lambda: campus.api(f"/lectures/{lecture}")["state"] == "live")
    presenter.colour = Presenter.RED
    time.sleep(12)
    if not CONTROL:
        is_open.clear()
    threading.Timer(2.7, is_open.set).start()
    time.sleep(0.3)
    presenter.colour = Presenter.GREEN
    time.sleep(15 if CONTROL else 0.1 if FAULT else 1)
    campus.book("law", "--record")
    time.sleep(20)
    campus.do("lecture", "end", lecture)
    until("the copy", lambda: campus.whole(1, link, lecture))
    copy = campus.site(1) + campus.offered(1, link)[0]["url"] + "index.m3u8"
    red, loud = red_pictures(copy)[0], loud_seconds(copy)
    return red == loud == 0, (f"expected nothing from before recording was on; students play {loud} s of its sound, "
                              f"and {red} pictures of its slide")


main(Campus, play)
