"""Control, three agents, an ingest host and three relays, with FFmpeg as the presenters."""

import contextlib
import itertools
import json
import os
import re
import signal
import time
from collections import defaultdict
from pathlib import Path

from control_rig import FIRST_PORT, ControlTest, own_loopback
from rig import HOLDFAST, free_port, until, write_small_scenario

CLASS = 12


def runs(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/cmdline").read_text()
    return ""


def writes_to(pid, log):
    """On a busy machine, the id of one that has ended is soon another test's process, or anyone's thread."""
    with contextlib.suppress(OSError):
        return f"\nTgid:\t{pid}\n" in Path(f"/proc/{pid}/status").read_text() and log.samefile(f"/proc/{pid}/fd/2")
    return False


def worst_gap_ms(displayed, since, before=float("inf")):
    """A viewer whose picture stops for good has a gap up to the last that anyone saw."""
    times = defaultdict(list)
    for event in displayed:
        times[event["viewer"]].append(event["at_us"] / 1e6)
    end = max(map(max, times.values()))
    return 1000 * max(late - early for each in times.values() for early, late in itertools.pairwise([*each, end])
                      if since <= late < before)


class PoolRig(ControlTest):
    def setUp(self):
        super().setUp()
        self.records = self.folder / "records"
        self.control = self.serve_control()
        self.hosts = {number: own_loopback() for number in (1, 2, 3)}
        self.agents, self.relays, self.logs = {}, {}, []
        for number in self.hosts:
            self.serve_agent(number)
            self.relays[number] = self.serve_relay(number, "--records", self.records)
        self.presenters_port = free_port()
        self.serve_ingest()
        self.until_hosts(7)

    def serve_ingest(self):
        self.ingest = self.serve("ingest", "--config", self.hosts_config, "--id", 1, "--listen",
                                 f"127.0.0.1:{self.presenters_port}")

    def serve_agent(self, number):
        agent = self.start(HOLDFAST, "agent", "--config", self.hosts_config, "--id", number, "--max-leaders", 4,
                           "--address", f"{self.hosts[number]}:{FIRST_PORT}", "--threads", 1, process_group=0)
        self.addCleanup(self.kill_host, agent)
        self.assertTrue(agent.stdout.readline(), agent.log.read_text())
        self.agents[number] = agent
        self.logs.append((number, agent.log))

    def kill_host(self, agent):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(agent.pid, signal.SIGKILL)

    def processes(self, lecture):
        """The agent of each running encoder, by its process id."""
        events = [(number, log, json.loads(line)) for number, log in self.logs for line in log.read_text().splitlines()
                  if '"encoder launched"' in line and lecture in line]
        return {event["pid"]: number for number, log, event in events if writes_to(event["pid"], log)}

    def pid_of(self, lecture, agent):
        [pid] = [pid for pid, number in self.processes(lecture).items() if number == agent]
        return pid

    def states(self, lecture):
        return {each["agent"]: each["state"] for each in self.api(f"/lectures/{lecture}").get("encoders", [])}

    def kill_encoder(self, lecture, agent):
        pid = self.pid_of(lecture, agent)
        os.kill(pid, signal.SIGKILL)
        until("its end", lambda: pid not in self.processes(lecture))

    def until_pair(self, lecture, leader=None, without=None):
        """Gives the agents of its leader and its standby, once that could take over."""
        def pair():
            encoders = self.api(f"/lectures/{lecture}").get("encoders", [])
            agents = [each["agent"] for state in ("leads", "ready") for each in encoders
                      if each["state"] == state and each["source"]]
            is_whole = len(agents) == len(encoders) == len({each["state"] for each in encoders}) == 2
            return is_whole and leader in (None, agents[0]) and without not in agents and agents
        return until("a leader and a ready standby", pair)

    def url(self, lecture):
        [url] = re.findall(r"presenter +(srt://\S+)", self.holdfast("lecture", "keys", lecture))
        return url

    def present(self, url):
        return self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=size=320x180:rate=30",
                          "-f", "lavfi", "-i", "sine", "-c:v", "libx264", "-tune", "zerolatency", "-g", 30,
                          "-threads", 1, "-pix_fmt", "yuv420p", "-f", "flv" if url.startswith("rtmp") else "mpegts",
                          url)

    def watch(self, lecture, ticket):
        """Students keep coming for 15 s, and so keep asking for keys."""
        (self.folder / lecture).mkdir()
        path = write_small_scenario(self.folder / lecture, 900)
        scenario = json.loads(path.read_text())
        scenario["cohorts"][0].update(count=CLASS, joins=[{"from_s": 0, "to_s": 0.1, "count": 2},
                                                          {"from_s": 0, "to_s": 15, "count": CLASS - 2}])
        path.write_text(json.dumps(scenario))
        swarm = self.start(HOLDFAST, "swarm", path, "--relay", f"{self.place(1)},{self.place(2)}", "--ticket", ticket,
                           "--records", self.folder / lecture / "records")
        self.assertTrue(swarm.stdout.readline(), swarm.log.read_text())
        until("pictures", lambda: len(self.displayed(lecture)) > 200)

    def events(self, folder, *arguments):
        lines = self.run_to_end(HOLDFAST, "dump", folder, *arguments).splitlines()
        return [json.loads(line) for line in lines if '"at_us"' in line and '"event"' in line]

    def displayed(self, lecture):
        return self.events(self.folder / lecture / "records", "--event", "displayed")

    def assert_unnoticed(self, lecture, fault_at):
        displayed = self.displayed(lecture)
        self.assertGreater(displayed[-1]["at_us"] / 1e6, time.time() - 10)
        quiet, disturbed = worst_gap_ms(displayed, 0, fault_at), worst_gap_ms(displayed, fault_at)
        print(f"worst gap: {quiet:.0f} ms before the faults, {disturbed:.0f} ms from then on")
        self.assertLess(disturbed, min(250 + quiet, 500))  # a slow machine is allowed some gaps of its own
        keys = {}
        for event in self.events(self.records, "--event", "key_accepted", "--lecture", lecture):
            keys.setdefault((event["frame"], event["frame_kind"]), event["at_us"])
        self.assertEqual(sum(kind != "join_key" for _, kind in keys), 1, keys)
        self.assertGreaterEqual(min(late - early for early, late in itertools.pairwise(keys.values())), 2_000_000)
