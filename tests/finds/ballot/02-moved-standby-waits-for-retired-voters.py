#!/usr/bin/env python3
"""A hall gets new voters and a new standby host. The old voters are stopped, and later the leader is lost."""
import re
import time

from ballot import Hall, joins, kit, name_voters, refused


def body(folder):
    hall = Hall(folder, encoder=2, relay=5)
    hall.edit("320x180", "160x90")
    name_voters(hall, [1, 2, 3])
    hall.start(*hall.roles["encoder"], *hall.roles["relay"])
    hall.output("status", "--wait", "60")
    name_voters(hall, [3, 4, 5])
    if kit.CONTROL:  # the old host runs with the new voters first
        hall.hosts["encoder-2"].restart()
        time.sleep(5)
    hall.hosts["encoder-2"].stop()
    old, new = hall.addresses["encoder-2"], hall.addresses["spare-1"]
    hall.edit("\n[encoders.2]\n", f'\n[encoders.2]\ngeneration = 1\nreplaces = "{old}:7400"\n')
    hall.hosts["encoder-1"].restart()
    time.sleep(5)
    spare = hall.hosts["spare-1"]
    assert spare.launch(hall.program, "encoder", "--id=2", "--state-dir", spare.disk, "--config", hall.file).readline()
    (folder / "hosts").write_text((folder / "hosts").read_text().replace(f"{old} ", f"{new} "))
    joins(hall, ["relay-4"], 10, hall.ticket)
    print(hall.output("status", "--wait", "60"))
    for relay in "relay-1", "relay-2":
        hall.hosts[relay].stop()
    hall.file.write_text(re.sub(r"\n\[relays\.[12]\]\n(\w.*\n)*", "\n", hall.file.read_text()))
    time.sleep(10)
    assert not refused(joins(hall, ["relay-4"], 5, hall.ticket))
    print("status:", *hall.command("status"))
    hall.hosts["encoder-1"].kill()
    time.sleep(30)
    seen = joins(hall, ["relay-4"], 20, hall.ticket)
    print("status:", *hall.command("status", host="spare-1"))
    shown = sum(outcome == "picture" for *_, outcome in seen)
    return shown == len(seen), ("expected the standby to admit joiners, with all its voters up; 30 s after the "
                                f"leader's loss, {shown} of {len(seen)} joins gave a picture")


kit.main(body)
