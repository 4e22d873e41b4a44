#!/usr/bin/env python3
"""Relays have no fixed fleet port. A second host of the encoder stands aside, and then the relays restart in turn.

Only that host and a new relay see the name's new address. CONTROL=1 restarts no relay.
"""
import subprocess
import time

from places import CONTROL, Hall, Sender, dns, kit, main, until


def body(folder):
    servers = ["encoder-1", "relay-1", "relay-2"]
    hall = Hall(folder, encoder=1, later=[*servers, "relay-3"])
    hall.edit('fleet_listen = "[::]:7403"', "")
    for name in servers:
        hall.hosts[name].start()
    Sender(hall, "second", hall.url, "blue")
    until("the lecture", lambda: hall.shown(hall.ticket, "lecture", "relay-2") == "blue")
    old, new = hall.addresses["encoder-1"], hall.addresses["first"]
    (folder / "moved").write_text((folder / "hosts").read_text().replace(f"{old} ", f"{new} "))

    def with_new_record(host, *words):
        return subprocess.Popen(
            [*kit.on(host), *"unshare --mount sh -c".split(), 'mount --bind moved /etc/hosts; exec "$@"', "sh",
             hall.program, *words, "--config", "holdfast.toml"], cwd=folder, text=True, stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL)

    with_new_record("first", "encoder", "--state-dir", "twin")
    Sender(hall, "second", hall.url.replace(dns("encoder-1"), new), "red")
    until("the twin", lambda: "has its id and generation" in with_new_record("first", "status").stdout.read())
    for name in [] if CONTROL else servers[1:]:
        hall.hosts[name].restart()
        time.sleep(3)
    time.sleep(8)
    with_new_record("relay-3", "relay", "--id", "3", "--state-dir", "new")
    time.sleep(10)
    came = [hall.shown(hall.ticket, "lecture", name) for name in ("relay-2", "relay-3")]
    return "red" not in came[1], f"expected one stream (blue); an old relay shows {came[0]}, and the new one {came[1]}"


main(body)
