#!/usr/bin/env python3
"""After a pause, control starts with its clock an hour behind, and hears only the recorder for 12 s.

Its clock is mended, and later the recorder restarts. FAULT=relay-2 has it hear only that host, and FAULT=none
no host. CONTROL=1 leaves its clock right.
"""
import time

import rigs

FAULT = rigs.use("ledger", "tally")
from rig import CONTROL, Campus, iso, main, set_clock, until  # noqa: E402


def body(folder):
    campus = Campus(folder, recorder=1)
    lecture = campus.book("law", record=True, max_mbps=0.5)
    time.sleep(3)
    campus.present(lecture["keys"]["presenter_urls"][0])
    campus.until_live(lecture)
    link = campus.api("/tickets", {"stream": "law", "from": iso(time.time()), "until": iso(time.time() + 600)})
    time.sleep(6)
    campus.api("/lectures", lecture["fields"] | {"record": False})
    time.sleep(2)
    token = {"Authorization": f"Bearer {lecture['keys']['caption_token']}"}
    assert campus.ask("relay-1", "/captions", "Off the record", token)["status"] in (200, 202)
    time.sleep(2)
    campus.api("/lectures", lecture["fields"])
    time.sleep(6)
    campus.hosts["control-1"].kill()
    set_clock("control-1", 0 if CONTROL else -3600)
    refused = 0
    with campus.cut("control-1", set(campus.names) - {FAULT or "recorder-1"}):
        campus.hosts["control-1"].start()
        for _ in range(12):
            refused += campus.ask("relay-2", f"/join?ticket={link['ticket']}")["status"] == 403
            time.sleep(1)
    time.sleep(7)
    set_clock("control-1", 0)
    time.sleep(5)
    campus.hosts["recorder-1"].restart()
    time.sleep(8)
    campus.output("lecture", "end", lecture["id"])
    copy = until("the copy", lambda: [each for each in campus.recordings("recorder-1", link["ticket"])
                                      if each["ended"]])[0]
    is_kept = b"Off the record" in campus.fetch("recorder-1", copy["url"] + "captions.vtt")[1]
    return not is_kept and not refused, (
        f"expected no private caption and no refusal; the caption is {'served' if is_kept else 'left out'}, "
        f"{refused} of 12 joins were refused, and the list's length is {campus.output('recording', 'list').split()[3]}")


main(body)
