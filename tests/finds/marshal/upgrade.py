#!/usr/bin/env python3
"""upgrade.py HOLDFAST old=PROGRAM order=ROLE,ROLE,... [new=ROLE]

A recorded lecture is taken off the record and put back after each role's upgrade. A second opens after the role `new`.
"""
import time

from campus import OPTIONS, Campus, hall, main, seen, sleep_until, spans, speak, urls

ROUND_S, OFF_AT_S, ON_AT_S = 32, 16, 24


def body(folder):
    site, roles = Campus(folder), OPTIONS["order"].split(",")
    origin, lectures, students, opened, pauses = time.time() + 12, {}, {}, {}, {}
    rounds = [origin + ROUND_S * at for at in range(len(roles))]

    def begin(name):
        lectures[name], pauses[name] = site.book(name, record="yes"), []
        lectures[name]["hall"] = hall(site, urls(lectures[name], "srt:"))
        site.until_live(lectures[name])
        students[name], opened[name] = [], time.time()

    def switch(name, word):
        answer = site.ask("control-1", "/lectures", lectures[name]["fields"] | {"record": word}, site.tokens, 3)
        print(f"{time.time() - origin:.1f}: {name} record={word} gives", answer["status"], answer.get("text", ""))
        return answer["status"] == 200

    begin("first")
    for role, at in zip(roles, rounds):
        sleep_until(at)
        site.upgrade(*site.roles[role])
        if role == OPTIONS.get("new"):
            begin("second")
        for name, lecture in lectures.items():
            if role == "relay" or not students[name]:
                students[name].append(site.seat("relay-3", lecture["ticket"], name))
            site.caption(lecture, f"public {role}")
        sleep_until(at + OFF_AT_S)
        off = {name: time.time() for name in lectures if switch(name, "no")}
        time.sleep(1)
        for name in off:
            speak(lectures[name]["hall"], True)
            site.caption(lectures[name], f"private {role}")
        time.sleep(3)
        for name in off:
            speak(lectures[name]["hall"], False)
        time.sleep(1)
        sleep_until(at + ON_AT_S)
        for name in lectures:
            pauses[name] += [(off[name], time.time())] if name in off else []
            switch(name, "yes")
    time.sleep(12)
    ended, is_right = time.time(), True
    print(site.command("status")[1])
    for lecture in lectures.values():
        site.command("lecture", "end", lecture["id"])
    time.sleep(15)
    print(site.command("recording", "list")[1])
    for name, lecture in lectures.items():
        print(name, "was off", [(round(start - origin, 1), round(end - origin, 1)) for start, end in pauses[name]],
              f"and ended at {ended - origin:.1f}; shown", *(spans(seen(each), origin) for each in students[name]),
              *(each.faults for each in students[name]))
        public = [at for at in [opened[name] + 3, *(end + 7 for _, end in pauses[name])]]
        for host in site.roles["recorder"]:
            kept, loud, captions = site.replay(lecture, host)
            leaked = [at for at in kept for start, end in pauses[name] if start < at < end]
            lacked = [round(at - origin) for at in public if not any(abs(at - each) < 3 for each in kept)]
            print(f"  {host}: {spans(kept, origin)}; {len(leaked)} private pictures, {loud} s of private sound,"
                  f" lacks {lacked}, {captions}")
            is_right &= not (leaked or lacked or loud or "private" in str(captions))
    return is_right, "expected all that was on the record, and nothing else"


main(body)
