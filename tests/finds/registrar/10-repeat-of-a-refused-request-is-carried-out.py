#!/usr/bin/env python3
"""A booking with an Idempotency-Key is refused, since its time is taken. That lecture is removed, and the very same
request is repeated. CONTROL=1 removes nothing.
"""
import json

from rig import Campus, kit


def play(campus):
    campus.open(agents=[1])
    other = campus.book("law", start=7200, end=9000)
    body = json.dumps({"stream": "law", "from": kit.at(campus.zero + 8000), "until": kit.at(campus.zero + 9900)})
    headers = {"Authorization": f"Bearer {'a' * 32}", "X-Holdfast-Command": "c" * 32, "Idempotency-Key": "one"}
    first = kit.fetch("http://127.0.0.1:7404/lectures", headers, body.encode())
    assert first[0] == 409, first
    if not kit.CONTROL:
        campus.do("lecture", "remove", other)
    second = kit.fetch("http://127.0.0.1:7404/lectures", headers, body.encode())
    booked = [each for each in campus.api("/lectures")["lectures"] if each["lecture"] != other]
    return second == first and not booked, (f"expected the first answer, 409, and no change; came {second[0]}, and "
                                            f"{len(booked)} booked")


kit.main(Campus, play)
