#!/usr/bin/env python3
"""A room's lecture is ended, and the next is booked from the start of this minute. CONTROL=1 books it from now."""
import kit

at, BEFORE_S = kit.room_rig.at, kit.rooms.BEFORE_S
# The delay that is stated, SRT's latency, and how late it sends.
ROOMS = [(12, 120, 12), (0, 4000, 0), (0, 120, 2.2)]


def play(campus):
    def book(name, number, start):
        return campus.api("/lectures", {"stream": f"{name}-{number}", "room": f"Hall {number}", "from": at(start),
                                        "until": at(campus.hour + 600), "record": True, "class_size": 1})["lecture"]
    clips = campus.make_clips(len(ROOMS), BEFORE_S, 100)
    campus.hour = int(kit.time.time()) + 25
    campus.send(campus.hour, [
        (clips[number], kit.rooms.outputs_of(campus.add_room(f"Hall {number}", delay_s=delay), latency_ms=latency),
         lambda _, late=late: late) for number, (delay, latency, late) in enumerate(ROOMS)])
    early = [book("early", number, campus.hour - 600) for number in range(len(ROOMS))]
    campus.sleep_until(0)
    late = []
    for number, lecture in enumerate(early):
        campus.api(f"/lectures/{lecture}/end", "")
        late.append(book("late", number, campus.hour - (0 if kit.CONTROL else 40)))
    campus.sleep_until(25)
    got = [campus.got(lecture, BEFORE_S) for lecture in late]
    firsts = [round(min(each.pictures), 1) for each in got]
    return min(firsts) >= 0, (f"from the end of the last, the next lectures have pictures from {firsts} s, and the "
                              f"last one's sound: {[kit.room_rig.LOW_HZ in each.tones for each in got]}")


kit.main(kit.rooms.RoomsTest, play)
