#!/usr/bin/env python3
"""A hall of two relays gains a third. Later its encoder is cut off and moved, and both generations make keys."""
import re
import time

from rig import Hall, judge, keys_of_joiners, kit, split


def body(folder):
    hall = Hall(folder, encoder=1, relay=3)
    three = hall.file.read_text()
    if not kit.CONTROL:
        hall.file.write_text(re.sub(r"\n\[relays\.3\]\n(\w.*\n)*", "\n", three).replace("1, 2, 3]", "1, 2]"))
    hall.start("encoder-1", "relay-1", "relay-2")
    assert keys_of_joiners(hall, ["relay-1", "relay-2"], 9, hall.ticket)
    hall.file.write_text(three)
    hall.start("relay-3")
    assert keys_of_joiners(hall, ["relay-3"], 7, hall.ticket)
    print("status:", *hall.command("status"))
    with split(hall, ["encoder-1", "relay-1"]):
        time.sleep(3)
        hall.move_encoder(f'generation = 1\nreplaces = "{hall.addresses["encoder-1"]}:7400"')
        kit.until("the new encoder's keys", lambda: keys_of_joiners(hall, ["relay-2"], 6, hall.ticket))
        return judge(keys_of_joiners(hall, ["relay-1", "relay-2"], 15, hall.ticket))


kit.main(body)
