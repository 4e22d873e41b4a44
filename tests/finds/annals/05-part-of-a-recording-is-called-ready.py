#!/usr/bin/env python3
"""One recorder loses its disk, and the other's archive is damaged. With `end`, a lone one misses the second half."""
import os
import subprocess
import time

from rig import CONTROL, Campus, main, option


def body(folder):
    campus = Campus(folder, recorder=1 if option("end") else 2)
    lecture, last = campus.begin(record="yes"), campus.hosts[campus.roles["recorder"][-1]]
    time.sleep(20)
    if option("end"):
        last.kill()
        time.sleep(20)
        campus.api(f"/lectures/{lecture['id']}/end", "")
        time.sleep(5 if CONTROL else 70)
    else:
        campus.finish(lecture)
        last.kill()
        if not CONTROL:
            last.wipe()
        path = max(campus.place("recorder-1", lecture).glob("*.hfa"), key=os.path.getsize)
        os.truncate(path, path.stat().st_size // 2)
        time.sleep(6)
        print("meanwhile:", campus.command("recording", "list")[1])
    last.start()
    time.sleep(30)
    state = campus.output("recording", "list").split()[1]
    sound = max(len(campus.archive(each, lecture)["sound"]) for each in campus.roles["recorder"]) / 50
    code = subprocess.run([campus.program, "export", campus.place(last.name, lecture), "-o", folder / "out.mp4"],
                          capture_output=True).returncode
    length = 40 if option("end") else 20
    expected = ("ready", 0) if sound > length - 3 else ("damaged", 3)
    return (state, code) == expected, (f"with {sound:.0f} of {length} s kept, expected the state and export's exit "
                                       f"{expected}; got {(state, code)}")


main(body)
