#!/usr/bin/env python3
"""A platform's short token names a lecture that is yet to open, while the stream's last lecture is still on.

CONTROL=1 has no lecture on when the student comes.
"""
import time

from kit import CONTROL, PLATFORM, Campus, join, main, platform_token, until


def body(folder):
    campus = Campus(folder)
    campus.more = PLATFORM
    campus.write_configs()
    campus.usual()
    campus.zero = int(time.time())
    if not CONTROL:
        campus.book("physics", -60, 12)
    lecture = campus.book("physics", 912, 3600)
    course = campus.course_link("physics")
    time.sleep(3)
    token = platform_token(stream="physics", sub="s1024", lecture=lecture, exp=int(time.time()) + 2)
    early = join(token)
    until("the lecture", lambda: join(course).get("lecture") == lecture)
    until("the token's end", lambda: campus.door(token) == "expired")
    door = campus.door(early.get("ticket", token))
    return door == "open", (f"expected a pass to wait with, which opens the lecture; came {early['code']} with "
                            f"{'a' if 'ticket' in early else 'no'} pass, and then {door}")


main(body)
