#!/usr/bin/env python3
"""The hosts lose control for 17 s. On its host, recording is turned off for 10 s, with a red slide and a caption.

FAULT=restart restarts control instead, while a spare relay is down. CONTROL=1 cuts off only the recorders.
"""
import subprocess
import time

from kit import CONTROL, FAULT, Campus, Presenter, bytes_in, main, red_pictures, stop, until


def play(campus):
    campus.configure('listen = "0.0.0.0:7404"')
    far = campus.hosts.read_text().replace("127.0.0.1:7404", "127.0.0.9:7404")
    if not CONTROL:
        campus.hosts.write_text(far)
    campus.open()
    campus.hosts.write_text(far)
    campus.start_recorders((1, 2))
    lecture = campus.book("law", "--record", "--input", Presenter.INPUT)
    link, presenter = campus.ticket("--stream", "law"), Presenter()
    campus.grow(1, lecture, 5)
    campus.caption(lecture, "Public.")
    if FAULT == "restart":
        campus.relay(4)
        campus.until_up("relay-4")
        stop(campus.relays[4])
        stop(campus.control)
        campus.start_control()
    else:
        subprocess.run(["nft", "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
                        "add rule ip wall in ip daddr 127.0.0.9 drop"], check=True)
        time.sleep(5)
    campus.book("law", "--no-record")
    time.sleep(2)
    presenter.colour = Presenter.RED
    campus.caption(lecture, "Private.")
    time.sleep(6)
    presenter.colour = Presenter.GREEN
    time.sleep(2)
    campus.book("law", "--record")
    time.sleep(2)
    if FAULT != "restart":
        subprocess.run(["nft", "delete table ip wall"], check=True)
    time.sleep(15)
    campus.do("lecture", "end", lecture)
    until("the copies", lambda: all(campus.whole(number, link, lecture) for number in (1, 2)))
    captions = [b"Private." in bytes_in(campus.disk(number) / lecture) for number in (1, 2)]
    red = [red_pictures(campus.site(number) + campus.offered(number, link)[0]["url"] + "index.m3u8")[0]
           for number in (1, 2)]
    return not any(red + captions), ("expected nothing from off the record; the two recorders' copies have "
                                     f"{red} pictures of its slide, and their archives its caption: {captions}")


main(Campus, play)
