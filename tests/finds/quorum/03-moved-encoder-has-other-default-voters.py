#!/usr/bin/env python3
"""A hall of three relays gains two. Later its encoder is cut off and moved, and each generation has a majority."""
import re
import time

from rig import Hall, judge, keys_of_joiners, kit, split


def body(folder):
    hall = Hall(folder, encoder=1, relay=5)
    five = hall.file.read_text()
    if not kit.CONTROL:
        hall.file.write_text(re.sub(r"\n\[relays\.[45]\]\n(\w.*\n)*", "\n", five).replace("3, 4, 5]", "3]"))
    hall.start("encoder-1", "relay-1", "relay-2", "relay-3")
    assert keys_of_joiners(hall, ["relay-1", "relay-2"], 9, hall.ticket)
    hall.file.write_text(five)
    hall.start("relay-4", "relay-5")
    assert keys_of_joiners(hall, ["relay-5"], 7, hall.ticket)
    print("status:", *hall.command("status"))
    with split(hall, ["encoder-1", "relay-1", "relay-2"]):
        time.sleep(3)
        hall.move_encoder(f'generation = 1\nreplaces = "{hall.addresses["encoder-1"]}:7400"')
        kit.until("the new encoder's keys", lambda: keys_of_joiners(hall, ["relay-3"], 6, hall.ticket))
        return judge(keys_of_joiners(hall, ["relay-1", "relay-3"], 15, hall.ticket))


kit.main(body)
