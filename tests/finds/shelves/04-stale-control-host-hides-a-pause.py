#!/usr/bin/env python3
"""A site with control 2 and recorder 2 is cut off from control 1, PostgreSQL and recorder 1 for 30 s.

Meanwhile recording is off for 12 s, with a red slide and a caption. CONTROL=1 stops control 2 at the cut.
"""
import shutil
import subprocess
import time
from pathlib import Path

from kit import CONTROL, Campus, Presenter, bytes_in, main, red_pictures, stop, until, wait


def start_postgresql(campus):
    user = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups", "env", "-C", "/"]
    programs, data = max(Path("/usr/lib/postgresql").glob("*/bin")), campus.folder / "postgresql"
    data.mkdir(0o700)
    shutil.chown(data, "postgres")
    subprocess.run([*user, programs / "initdb", "--no-sync", "-A", "trust", "-U", "holdfast", "-E", "UTF8", data],
                   check=True, capture_output=True)
    campus.start("postgresql", *user, programs / "postgres", "-D", data, "-k", data, "-h", "127.0.0.1,127.0.0.9")
    until("PostgreSQL", lambda: subprocess.call(["pg_isready", "-q", "-h", "127.0.0.1"]) == 0)


def play(campus):
    start_postgresql(campus)
    campus.database = "postgresql://holdfast@127.0.0.1/postgres"
    campus.configure('listen = "0.0.0.0:7404"')
    far = {}  # the other site reaches the first one as 127.0.0.9, so that one rule cuts it off
    for path in (campus.config, campus.hosts):
        text = path.read_text().replace('"127.0.0.1:7404"', '"127.0.0.1:7404", "127.0.0.1:7414"')
        path.write_text(text)
        far[path] = path.with_suffix(".far")
        far[path].write_text(text.replace("127.0.0.1:7404", "127.0.0.9:7404").replace("@127.0.0.1", "@127.0.0.9"))
    campus.open()
    second = campus.serve("control-2", "--listen", "127.0.0.1:7414", config=far[campus.config])
    campus.start_recorders([1])
    campus.hosts = far[campus.hosts]
    campus.start_recorders([2])
    lecture = campus.book("law", "--record", "--input", Presenter.INPUT)
    link, presenter = campus.ticket("--stream", "law"), Presenter()
    campus.grow(2, lecture, 5)
    subprocess.run(["nft", "add table ip wall; add chain ip wall in { type filter hook input priority 0; }; "
                    "add rule ip wall in ip daddr 127.0.0.9 drop; "
                    "add rule ip wall in tcp dport {7451, 7452} drop"], check=True)
    if CONTROL:
        stop(second, 9)
    time.sleep(13)
    campus.book("law", "--no-record")
    time.sleep(3)
    presenter.colour = Presenter.RED
    campus.caption(lecture, "Private.")
    time.sleep(6)
    presenter.colour = Presenter.GREEN
    time.sleep(3)
    campus.book("law", "--record")
    time.sleep(5)
    subprocess.run(["nft", "flush chain ip wall in; add rule ip wall in tcp dport {7451, 7452} drop"], check=True)
    time.sleep(6)  # so that it hears of the pause from control first, and not from its twin
    subprocess.run(["nft", "delete table ip wall"], check=True)
    time.sleep(10)
    campus.do("lecture", "end", lecture)

    def captions():
        return [b"Private." in bytes_in(campus.disk(number) / lecture) for number in (1, 2)]

    time.sleep(10)
    wait(lambda: not any(captions()), 20)
    until("the copies", lambda: all(campus.whole(number, link, lecture) for number in (1, 2)))
    red = [red_pictures(campus.site(number) + campus.offered(number, link)[0]["url"] + "index.m3u8")[0]
           for number in (1, 2)]
    return not any(red + captions()), ("expected nothing from off the record; the two recorders' copies have "
                                       f"{red} pictures of its slide, and their archives its caption: {captions()}")


main(Campus, play)
