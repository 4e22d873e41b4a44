#!/usr/bin/env python3
"""Control stands still for 14 s, and recording is turned on in the last of them. With `off`, it is turned off."""
import signal
import threading
import time

from rig import CONTROL, Campus, main, option


def body(folder):
    campus = Campus(folder)
    lecture, control = campus.begin(record="yes"), campus.hosts["control-1"]
    fields, spans = lecture["fields"], []
    for count in range(3):
        campus.switch(lecture, "yes")
        time.sleep(7)
        campus.switch(lecture, "yes" if option("off") else "no")
        time.sleep(3)
        if not CONTROL:
            control.signal(signal.SIGSTOP)
        first = time.time()
        time.sleep(6)
        campus.say(lecture, f"line {count}")
        time.sleep(first + 13 - time.time())
        spans.append((first + 5, first + 11))
        threading.Timer(1, control.signal, [signal.SIGCONT]).start()
        campus.output("lecture", "add", "--stream", "physics", "--from", fields["from"], "--until", fields["until"],
                      "--no-record" if option("off") else "--record")
        time.sleep(3)
    time.sleep(6)
    campus.finish(lecture)
    got = [(round(sum(a < date < b for date in campus.archive(each, lecture)["sound"] for a, b in spans) / 50),
            len(campus.served(each, lecture)["played"])) for each in campus.roles["recorder"]]
    expected = (18, 3) if option("off") else (0, 0)
    return got == [expected] * 2, (f"of 6 s before each of 3 commands, expected {expected} seconds of sound and "
                                   f"captions at each recorder; got {got}")


main(body)
