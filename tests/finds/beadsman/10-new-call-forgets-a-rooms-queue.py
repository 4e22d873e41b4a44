#!/usr/bin/env python3
"""A room's sender falls 14 s behind, and one of its two ingest hosts restarts at the hour. CONTROL=1 leaves that up."""
import kit


def queue(made):
    return min(max(made + 34, 0) * 0.8, 14)


def play(campus):
    [(_, late)] = campus.begin((kit.rooms.outputs_of(campus.add_room("Hall 0")), queue))
    campus.sleep_until(-5)
    if not kit.CONTROL:
        campus.kill(campus.ingests[1])
        campus.serve_ingest(1)
    campus.sleep_until(28)
    got = campus.got(late, kit.rooms.BEFORE_S)
    return min(got.pictures) >= 0, (f"the next lecture has pictures from {min(got.pictures):.1f} s, and the last one's "
                                    f"sound: {kit.room_rig.LOW_HZ in got.tones}")


kit.main(kit.rooms.RoomsTest, play)
