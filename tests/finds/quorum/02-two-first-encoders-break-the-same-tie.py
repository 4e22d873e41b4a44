#!/usr/bin/env python3
"""A cut-off encoder is replaced by a host with the same file, and each makes keys with one of two voters."""
import time

from rig import Hall, judge, keys_of_joiners, kit, split


def body(folder):
    hall = Hall(folder, encoder=1, relay=2)
    hall.start("encoder-1", "relay-1", "relay-2")
    assert keys_of_joiners(hall, ["relay-1", "relay-2"], 9, hall.ticket)
    with split(hall, ["encoder-1", "relay-1"]):
        time.sleep(3)
        hall.move_encoder(f'generation = 1\nreplaces = "{hall.addresses["encoder-1"]}:7400"' if kit.CONTROL else "")
        time.sleep(15)
        return judge(keys_of_joiners(hall, ["relay-1", "relay-2"], 15, hall.ticket))


kit.main(body)
