#!/usr/bin/env python3
"""Three lectures are recorded with pauses. The campus then goes back to 0.6.0, which FORMER names.

CONTROL=1 leaves out the pauses.
"""
import time

from rig import NEW, OLD, Campus, kit, plays


def body(folder):
    campus = Campus(folder, NEW, recorder=2)
    lectures = [campus.book(stream, record="yes") for stream in ("art", "law", "math")]
    copies = [(name, each["ticket"]) for name in campus.roles["recorder"] for each in lectures]
    for each in lectures:
        campus.present(each["keys"]["presenter_urls"][0])
        campus.until_live(each)
    for seconds, state in [(7, "yes" if kit.CONTROL else "no"), (4, "yes")] * 2 + [(10, "yes")]:
        time.sleep(seconds)
        for each in lectures:
            campus.api("/lectures", each["fields"] | {"record": state})
            time.sleep(0.3)
    for each in lectures:
        campus.output("lecture", "end", each["id"])

    def years():
        time.sleep(10)
        kit.until("the copies", lambda: all(plays(campus, *copy) for copy in copies))
        return [time.gmtime(campus.recordings(*copy)[0]["started"]).tm_year for copy in copies]

    before = years()
    campus.edit("\ninput_secret =", "\n# input_secret =")  # as the manual says
    campus.install(OLD)
    for name in campus.names:
        campus.hosts[name].restart()
    after = years()
    print(campus.output("recording", "list"))
    return before == after, f"expected students to be told the years {before}; they are told {after}"


kit.main(body)
