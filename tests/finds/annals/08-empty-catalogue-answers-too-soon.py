#!/usr/bin/env python3
"""Control starts with an empty catalogue, and answers a waiting client before any host has handed its bulletin back."""
import secrets
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Campus, iso, main, until


def body(folder):
    campus, wrong = Campus(folder, recorder=1), []
    control = campus.hosts["control-1"]

    def insist(path, fields=None):
        headers = campus.tokens | {"Idempotency-Key": secrets.token_hex(8)}
        time.sleep(3 * CONTROL)
        return until(path, lambda: (answer := campus.ask("control-1", path, fields, headers, 15))["status"]
                     not in (0, 202, 503) and answer, 30, 0.05)

    def change(lecture):
        answer = insist("/lectures", {"stream": lecture["stream"], "from": lecture["fields"]["from"],
                                      "until": iso(time.time() + 7200)})
        if answer["status"] != 200 or answer["record"] not in (True, "yes") or answer["lecture"] != lecture["id"]:
            wrong.append(f"an extension got {answer['status']} {answer.get('text', 'and other fields').strip()}")

    def end(lecture):
        if (answer := insist(f"/lectures/{lecture['id']}/end", ""))["status"] != 200:
            wrong.append(f"an end got {answer['status']} {answer['text'].strip()}")

    def undo(who, link):
        status = insist("/revocations/undo", {"students": [who]})["status"]
        time.sleep(4)
        if status == 200 and campus.ask("relay-1", f"/join?ticket={link}")["status"] == 403:
            wrong.append("an undo got 200, and the student stayed revoked")

    for count in range(8):
        one, other = (campus.book(f"{name}{count}", record="yes") for name in "ab")
        link = campus.link(one["stream"], who := f"s{count}")
        campus.output("revoke", "--student", who)
        time.sleep(2)
        control.kill()
        control.wipe()
        time.sleep(1 + count / 16)
        with ThreadPoolExecutor() as pool:
            jobs = [pool.submit(change, one), pool.submit(end, other), pool.submit(undo, who, link)]
            control.start()
        for job in jobs:
            job.result()
        for lecture in one, other:
            campus.api(f"/lectures/{lecture['id']}/end", "")
    return not wrong, f"expected 8 right answers of each kind; got {({each: wrong.count(each) for each in wrong})}"


main(body)
