#!/usr/bin/env python3
"""After `lecture end`, 1.5 s without the standby's network shows the presenter, who never hung up, to everyone."""
import time

from kit import CONTROL, Hall, main, until


def body(folder):
    hall = Hall(folder, recorder=1)
    presenter = hall.present(hall.url, colour="red")  # one call, which is never made again
    hall.output("status", "--wait", "40")
    first = hall.seat("relay-2", hall.ticket)
    until("a picture", lambda: first.frames)
    hall.output("lecture", "end")
    time.sleep(3)
    waiting = hall.seat("relay-2", hall.ticket)
    time.sleep(3)
    assert waiting.status == 101 and not waiting.frames
    if not CONTROL:
        with hall.cut("encoder-2"):
            time.sleep(1.5)
    time.sleep(8)
    late = hall.seat("relay-2", hall.ticket)
    time.sleep(8)
    assert presenter.poll() is None and late.status == 101
    frames, recordings = len(waiting.frames + late.frames), len(hall.recordings("recorder-1", hall.ticket))
    return frames == 0, (f"expected no picture after the end; two students got {frames} frames ({late.colour()}), "
                         f"there are {recordings} recordings, and: {hall.output('lecture', 'list')}")


main(body)
