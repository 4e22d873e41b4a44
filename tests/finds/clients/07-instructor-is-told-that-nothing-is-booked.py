#!/usr/bin/env python3
"""A course has 16 lectures from the hall's camera, and then one that its instructor presents from a browser.

CONTROL=1 books 15 before it.
"""
import re

from kit import CONTROL, Campus, Fleet, main

DAY = 24 * 3600


def body(folder):
    from lti_platform import LTI, ROLES, Platform
    platform = Platform(Fleet(folder))
    campus = Campus(folder, control=platform.section())
    for day in range(2 if CONTROL else 1, 17):
        campus.book("physics", day * DAY, day * DAY + 3600, input="test")
    online = campus.book("physics", 17 * DAY, 17 * DAY + 3600)
    campus.must("course", "link", "7", "--stream", "physics")
    page = platform.launch(4401, {LTI + "roles": [ROLES + "membership#Instructor"]}).text
    return online.id in page, f"expected a link to present it; the page says: {re.search('<p>(.*)</p>', page)[1]}"


main(body)
