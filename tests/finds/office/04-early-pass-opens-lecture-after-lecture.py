#!/usr/bin/env python3
"""A platform's student comes before a lecture opens, with a token that expires at once. The pass that the relay gave
is shown at that lecture, and again at the stream's next one.

CONTROL=1 has the student come just after the first lecture has opened.
"""
import time

from kit import CONTROL, PLATFORM, Campus, join, main, platform_token, until


def body(folder):
    campus = Campus(folder)
    campus.more = PLATFORM
    campus.write_configs()
    campus.usual()
    campus.zero = int(time.time())
    first = campus.book("physics", 905, 965)
    course = campus.course_link("physics")
    if CONTROL:
        until("the first lecture", lambda: join(course).get("lecture") == first)
    token = platform_token(stream="physics", sub="s1024", exp=int(time.time()) + 2)
    held = join(token).get("ticket", token)
    until("the token's end", lambda: campus.door(token) == "expired")
    opened = [join(held).get("lecture")]
    campus.must("lecture", "end", first)
    second = campus.book("physics", 60, 3600)
    until("the second lecture", lambda: join(course).get("lecture") == second)
    opened.append(join(held).get("lecture"))
    return opened[1] is None, (f"expected the pass to open at most {first}; came invitations to {opened}, of which the "
                               "second was booked after the token had expired")


main(body)
