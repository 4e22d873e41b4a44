#!/usr/bin/env python3
"""An encoder is moved behind a split, with two new relays as voters. The third voter remembers the old set."""
import time

from ballot import Hall, judge, keys_of_joiners, kit, name_voters, split


def body(folder):
    hall = Hall(folder, encoder=1, relay=5)
    hall.edit("320x180", "160x90")
    name_voters(hall, [1, 2, 3])
    hall.start("encoder-1", "relay-1", "relay-2", "relay-3", *(["relay-4", "relay-5"] if kit.CONTROL else []))
    assert keys_of_joiners(hall, ["relay-1", "relay-3"], 9, hall.ticket)
    with split(hall, ["encoder-1", "relay-1", "relay-2"]):
        name_voters(hall, [3, 4, 5])
        if not kit.CONTROL:
            hall.start("relay-4", "relay-5")
        time.sleep(4)
        with hall.cut("spare-1", ["relay-3"]):  # so that its answer surely comes last
            hall.move_encoder(f'generation = 1\nreplaces = "{hall.addresses["encoder-1"]}:7400"')
            time.sleep(10)
        time.sleep(5)
        return judge(keys_of_joiners(hall, ["relay-1", "relay-4"], 15, hall.ticket))


kit.main(body)
