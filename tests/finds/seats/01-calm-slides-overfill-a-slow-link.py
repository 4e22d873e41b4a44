#!/usr/bin/env python3
"""A relay knows that its link is slow, and a crowd waits through 27 s of still slides. CONTROL=1 has no crowd."""
import collections
import re
import subprocess

from trial_kit import CONTROL, Trial, cohort, link, run, scenario

CLASS, CROWD, CALM_FROM, CALM_TO, END = 20, 24, 15, 42, 60


def slow_down(pid):
    """Puts all that the process sends by UDP through one link of 14 Mbit/s, with a queue."""
    sockets = subprocess.check_output(["ss", "-Huanp"], text=True).splitlines()
    ports = {re.search(r":(\d+)\s", line)[1] for line in sockets if f"pid={pid}," in line}
    lines = ["qdisc add dev lo root handle 1: htb",
             "class add dev lo parent 1: classid 1:2 htb rate 1gbit quantum 60000",
             "qdisc add dev lo parent 1:2 tbf rate 14mbit burst 16k latency 200ms"]
    lines += [f"filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:2" for port in ports]
    subprocess.run(["tc", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def find(holdfast, folder):
    # The keys of a rush show the relay its link. Those students leave, so that the two who stay fit it.
    rush = cohort("rush", CLASS - 2, [0, 0], 8, 10, leaves=[{"from_s": 15, "to_s": 16, "count": CLASS - 2}])
    crowd = [] if CONTROL else [cohort("crowd", CROWD, [0, 0], 17, 20)]
    played = scenario(END, 1, [cohort("class", 2, [0, 0], 3, 4), rush, *crowd])
    played["links"]["wifi"] = link([10, 30], 0.1)
    played["stream"].update(
        key_bytes=60000,
        kinds={"film": {"change_bytes": 10000, "carry": 0}, "still": {"change_bytes": 50, "carry": 0}},
        phases=[{"kind": "still", "frames": 30 * CALM_TO}, {"kind": "film", "frames": 3000}])
    trial = Trial(holdfast, folder, played)
    trial.until(5)
    slow_down(trial.relay_pid(0))
    trial.finish()
    slow = [f"{line['mbps']} Mbit/s, {line['seats']} seats" for line in trial.log(0, "slow link")]
    assert slow, "the relay did not find its link slow"
    shown = collections.defaultdict(list)
    for event in trial.events("--event", "displayed"):
        if "event" in event:
            shown[event["viewer"]].append(event["t"])
    early = [times for times in shown.values() if times[0] < 14 and times[-1] > CALM_FROM + 5]
    fps = sum(END - 13 <= t < END - 1 for times in early for t in times) / 12 / len(early)
    late = sum(times[0] > 17 for times in shown.values())
    return fps < 20, (f"expected the {len(early)} first watchers to keep 30 frames a second; came {fps:.1f}, with "
                      f"{late} newcomers seated on a link known as {slow[0]}")


run(find)
