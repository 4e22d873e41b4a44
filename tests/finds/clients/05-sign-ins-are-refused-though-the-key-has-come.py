#!/usr/bin/env python3
"""The platform takes 2 s to give its keys, and begins to sign with a new one while a class signs in.

CONTROL=1 lets it answer at once.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from kit import CONTROL, Campus, Fleet, main


def body(folder):
    from lti_platform import Platform, request
    platform = Platform(Fleet(folder))
    keys = platform.server.RequestHandlerClass
    answer = keys.do_GET
    keys.do_GET = lambda self: (time.sleep(0 if CONTROL else 2), answer(self))
    campus = Campus(folder, control=platform.section())
    campus.book("physics", 3600, 7200)
    campus.must("course", "link", "7", "--stream", "physics")
    time.sleep(3)
    assert platform.launch(4401, {}).status == 303
    platform.rotate_key()
    forms = [platform.login(4401, {"sub": f"s{number}"}) for number in range(12)]

    def launch(number):
        time.sleep(0.2 * number)
        return request(4401 + number % 3, "/lti/launch", *forms[number])
    with ThreadPoolExecutor(len(forms)) as pool:
        answers = list(pool.map(launch, range(len(forms))))
    causes = {each.text.partition("<p>")[2].partition(" Open")[0] for each in answers if each.status != 303}
    return not causes, f"expected a ticket (303) for each; came {[each.status for each in answers]} {' '.join(causes)}"


main(body)
