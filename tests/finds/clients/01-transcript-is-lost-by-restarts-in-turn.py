#!/usr/bin/env python3
"""A captioned lecture has one encoder and one relay. The encoder is restarted. Half a minute later, and once
`status --wait` has said to go on, so is the relay.

CONTROL=1 leaves the encoder's restart out.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from kit import ADMIN_TOKEN, CONTROL, SECRET, Fleet, Student, ask, comes_true, main, say

TOKEN, LINES, RELAYS = "k" * 32, 20, (1,)


def post_all(relay):
    for number in range(relay - 1, LINES, len(RELAYS)):
        text = f"Line {number:04}: so the force is mass times acceleration."
        while (status := ask(4400 + relay, "/captions", text, {"Authorization": f"Bearer {TOKEN}"})[0]) == 429:
            time.sleep(0.1)
        assert status == 202, status


def body(folder):
    fleet = Fleet(folder)
    fleet.config.write_text(f"""
        fleet = {{secret = "{SECRET}", admin_token = "{ADMIN_TOKEN}"}}
        access = {{signing_keys = ["{"t" * 32}"], caption_token = "{TOKEN}"}}
        encoder = {{input = "lavfi:testsrc2=size=160x90:rate=10", admin_listen = "127.0.0.1:7401"}}""" + "".join(f"""
        relays.{at} = {{listen = "127.0.0.1:440{at}", admin_listen = "127.0.0.1:450{at}"}}""" for at in RELAYS))
    fleet.serve("encoder", "encoder", "--config", fleet.config)
    for relay in RELAYS:
        fleet.serve(f"relay-{relay}", "relay", "--config", fleet.config, "--id", relay)
    fleet.must("status", "--wait", 60)
    ticket = fleet.must("ticket", "--bare")
    with ThreadPoolExecutor() as pool:
        list(pool.map(post_all, RELAYS))

    def transcripts():
        students = [Student(ticket, "lecture", relay) for relay in RELAYS]
        comes_true(lambda: all(len(each.transcript) == LINES for each in students), 20)
        assert all(each.is_alive() for each in students)
        for each in students:
            each.leave()
        return [len(each.transcript) for each in students]
    assert (before := transcripts()) == [LINES] * len(RELAYS), before
    # Relays offer an encoder the posts of the last minute again, and most of a real lecture is older.
    time.sleep(62)
    if not CONTROL:
        fleet.restart("encoder")
        say("the encoder has restarted")
    time.sleep(30)
    say("the relay still gives", transcripts())
    for relay in RELAYS:
        fleet.must("status", "--wait", 130)
        fleet.restart(f"relay-{relay}")
        say(f"`status --wait` said to go on, and relay {relay} has restarted")
        time.sleep(5)
    fleet.must("status", "--wait", 60)
    after = transcripts()
    return after == before, f"expected all {LINES} confirmed lines in the transcript; a student gets {after}"


main(body)
