#!/usr/bin/env python3
"""`host retire` of a relay whose viewers the others cannot seat throws them out, and says that all is well."""
import time

from kit import CONTROL, Campus, main, until


def body(folder):
    campus = Campus(folder, {"relay": f"max_viewers = {14 if CONTROL else 10}"}, relay=4)
    lecture = campus.book("physics", input="test", max_mbps=0.5, class_size=27)
    campus.until_live(lecture)
    watching = campus.swarm(lecture["ticket"], "physics", 37)
    until("the class", lambda: watching() == 37)
    began = time.time()
    code, text = campus.command("host", "retire", "relay-4")
    took = time.time() - began
    time.sleep(20)
    return watching() == 37, (f"expected that all 37 watch on while the relay runs; {watching()} do, and `retire` "
                              f"exited {code} after {took:.0f} s with '{text.splitlines()[-1]}'")


main(body)
