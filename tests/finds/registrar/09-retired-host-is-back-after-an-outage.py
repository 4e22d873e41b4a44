#!/usr/bin/env python3
"""A retired relay is silent for 35 s, and goes on. Nobody has started or admitted it. CONTROL=1 makes that 15 s."""
import signal
import time

from rig import Campus, kit


def play(campus):
    campus.open(agents=[1])
    campus.do("host", "retire", "relay-3")
    campus.relays[3].send_signal(signal.SIGSTOP)
    time.sleep(15 if kit.CONTROL else 35)
    campus.relays[3].send_signal(signal.SIGCONT)
    time.sleep(5)
    lecture = campus.book("law")
    campus.until_state(lecture, "open")
    relays = campus.api(f"/lectures/{lecture}")["plan"]["relays"]
    print(campus.do("host", "list"))
    return 3 not in relays, f"expected the retired relay 3 to get no lecture; the next one has the relays {relays}"


kit.main(Campus, play)
