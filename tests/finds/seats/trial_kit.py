"""A network namespace, a scenario, and `holdfast trial` on real processes."""
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"


def link(rtt_ms, loss_pct, **more):

    def way(mbps):
        return {"mbps": mbps, "queue_ms": 100, "loss": {"model": "bernoulli", "pct": loss_pct}}
    return {"covered": True, "rtt_ms": rtt_ms, "jitter_ms": {"median": 1, "p99": 5, "max": 10},
            "down": way(50), "up": way(10), **more}


def cohort(name, count, relays, from_s=3, to_s=8, **more):
    return {"name": name, "link": "wifi", "count": count, "relays": relays,
            "joins": [{"from_s": from_s, "to_s": to_s, "count": count}], **more}


def scenario(seconds, relays, cohorts, change_bytes=2000, **site):
    return {
        "name": "find", "duration_s": seconds, "seeds": [1],
        "encoder_link": {"rtt_ms": 1, "mbps": 2000, "loss": {"model": "bernoulli", "pct": 0}},
        "stream": {"width": 2560, "height": 1440, "fps": 30, "key_bytes": 120000, "floor_bytes": 150, "spread": 0.05,
                   "sound": True, "max_mbps": 3.2, "kinds": {"one": {"change_bytes": change_bytes, "carry": 0}},
                   "phases": [{"kind": "one", "frames": 300}]},
        "sites": [{"name": "a", "relays": [0, relays - 1], "core_rtt_ms": 2, "core_loss_pct": 0, "max_viewers": 1000,
                   "egress_mbps": 1000, "threads": 1, **site}],
        "links": {"wifi": link([10, 50], [0.1, 2])}, "cohorts": cohorts, "events": [], "checks": {}}


def with_lectures(played):
    played["lectures"] = [{"name": each["name"]} for each in played["cohorts"]]
    for each in played["cohorts"]:
        each["lecture"] = each["name"]
    return played


class Trial:
    def __init__(self, holdfast, folder, played, *flags):
        self.holdfast, self.folder, self.records = holdfast, folder, folder + "/records"
        with open(folder + "/scenario.json", "w") as file:
            json.dump(played, file)
        self.process = subprocess.Popen(
            [holdfast, "trial", folder + "/scenario.json", "--records", self.records,
             "--report", folder + "/report.json", *flags], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        self.first_line = self.process.stdout.readline()
        self.began = time.monotonic()

    def until(self, second):
        time.sleep(max(0, self.began + second - time.monotonic()))

    def relay_pid(self, relay):
        for task in os.listdir(f"/proc/{self.process.pid}/task"):
            for pid in open(f"/proc/{self.process.pid}/task/{task}/children").read().split():
                if os.path.realpath(f"/proc/{pid}/fd/2") == os.path.realpath(f"{self.records}/relay-{relay}.log"):
                    return int(pid)
        raise RuntimeError(f"relay {relay} was not found")

    def finish(self):
        self.output = self.process.communicate()[0]
        if self.process.returncode not in (0, 1):
            raise RuntimeError("the trial did not run: " + self.output[-1500:])
        self.report = json.load(open(self.folder + "/report.json"))
        self.broken = {rule: count for rule, count in self.report["rules"].items() if count}
        return self

    def log(self, relay, event):
        lines = [json.loads(line) for line in open(f"{self.records}/relay-{relay}.log") if line.startswith("{")]
        return [line for line in lines if line.get("event") == event]

    def events(self, *flags):
        dump = subprocess.Popen([self.holdfast, "dump", self.records, *flags], stdout=subprocess.PIPE, text=True)
        return map(json.loads, dump.stdout)


def run(find):
    """`find(holdfast, folder)` returns whether the bug showed, and the last line."""
    if os.environ.get("IN_OWN_NAMESPACE") != "1":
        os.environ["IN_OWN_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n" if os.getuid() == 0 else "-rn", sys.executable, *sys.argv])
    folder = tempfile.mkdtemp(prefix="core-find-")
    try:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        showed, line = find(os.path.abspath(sys.argv[1]), folder)
        print(line)
        code = int(showed)
    except Exception:
        traceback.print_exc()
        print("could not run")
        code = 2
    if os.environ.get("KEEP") == "1":
        print(folder, file=sys.stderr)
    else:
        shutil.rmtree(folder, ignore_errors=True)
    sys.exit(code)
