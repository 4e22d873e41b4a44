#!/usr/bin/env python3
"""absences.py HOLDFAST HOW EVENT: the only recorder is away for about 50 s, and something happens meanwhile.

HOW is kill, pause, cut or fill. EVENT is none, redial, size, agents, relays, control, off, end or restart.
"""
import contextlib
import signal
import subprocess
import sys
import threading
import time

from rig import Campus, main, option, student


@contextlib.contextmanager
def away(campus, host):
    if option("cut"):
        with campus.cut(host.name):
            yield
    else:
        host.signal(signal.SIGSTOP) if option("pause") else host.fill() if option("fill") else host.kill()
        yield
        host.signal(signal.SIGCONT) if option("pause") else host.free() if option("fill") else host.start()


def body(folder, event):
    campus = Campus(folder, recorder=1)
    lecture, hosts, visits, said = campus.begin(record="yes"), campus.hosts, [], []

    def watch():
        while not time.sleep(0.3):
            visits.append(student.Student(campus, "relay-1", lecture["ticket"], "physics"))
            visits[-1].watch(600)

    threading.Thread(target=watch, daemon=True).start()
    time.sleep(10)
    first, last = time.time(), None
    with away(campus, hosts["recorder-1"]):
        for count in range(5):
            said.append(f"line {count}")
            campus.say(lecture, said[-1])
            time.sleep(5)
        middle = time.time()
        if event in ("redial", "size"):
            lecture["presenter"].kill()
            time.sleep(5)
            size = "320x180" if event == "size" else "256x144"
            subprocess.Popen([*f"ffmpeg -v quiet -nostdin -re -f lavfi -i testsrc=s={size}:r=30 -re -f lavfi -i sine "
                              "-pix_fmt yuv420p -c:v libx264 -tune zerolatency -g 15 -f mpegts".split(),
                              lecture["keys"]["presenter_urls"][0]])
        for role in {"agents": ["agent"], "control": ["control"]}.get(event, []):
            for step in "kill", "start":
                for name in campus.roles[role]:
                    getattr(hosts[name], step)()
        for name in {"relays": campus.roles["relay"], "restart": ["recorder-1"]}.get(event, []):
            hosts[name].restart()
            time.sleep(4)
        if event in ("off", "end"):
            last = time.time() - 1.5
            campus.switch(lecture, "no") if event == "off" else campus.api(f"/lectures/{lecture['id']}/end", "")
        time.sleep(max(0, middle + 25 - time.time()))
    last = last or time.time()
    time.sleep(12)
    campus.finish(lecture)
    held, copy = campus.archive("recorder-1", lecture), campus.served("recorder-1", lecture)
    seen = {each[1]: each[0] for visit in visits for each in visit.frames if first < each[0] < last and each[2] < 3}
    lost = sorted(round(seen[each] - first, 1) for each in seen.keys() - set(held["frames"]))
    sound = sum(first < date < middle - 2 for date in held["sound"]) / 50
    print(campus.command("recording", "list")[1], len({each[3] for visit in visits for each in visit.frames}), "epochs")
    return not lost and sound > middle - first - 2.5 and copy["played"] == said, (
        f"expected all {len(seen)} frames that a student got in the absence, 5 captions, and the sound of its first "
        f"{middle - first - 2:.0f} s; {len(lost)} frames are lost {lost[:1] + lost[-1:]}, and it has "
        f"{len(copy['played'])} captions and {sound:.0f} s")


if __name__ == "__main__":
    main(lambda folder: body(folder, sys.argv[3]))
