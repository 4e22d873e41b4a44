"""Follows docs/operations.md and docs/campus.md word for word, on hosts that are namespaces with a disk overlay each.

The package, apt, the users, the ports and the browser are real. `ssh`, `sudo` and `systemctl` are the
stand-ins in stand_ins/, and the CA is the test's own.
"""

import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from rig import HOLDFAST, OVERLAY, SOURCE, UNDER_UNIT, ProcessTest, until

ADDRESSES = {name: f"192.0.2.{number}" for number, name in enumerate(
    ("encoder", "relay1", "relay2", "relay3", "control", "pool1", "pool2", "student", "campus"), 10)}
BOOT = OVERLAY + """
echo booted
while sleep 1000; do :; done
"""
CERTIFICATES = """
set -e
make="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 90"
$make -subj /CN=test-ca -keyout ca.key -out ca.crt
$make -subj /CN=lecture -keyout privkey.pem -out fullchain.pem -CA ca.crt -CAkey ca.key \
  -addext 'subjectAltName=DNS:*.example.edu' -addext basicConstraints=CA:false
openssl pkey -in privkey.pem -pubout -outform der | openssl dgst -sha256 -binary | base64 >key.hash
"""


class ManualTest(ProcessTest):
    @classmethod
    def setUpClass(cls):
        cls.packages = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="holdfast-")))
        subprocess.run(["cpack", "--config", HOLDFAST.parent / "CPackConfig.cmake", "-B", cls.packages], check=True)

    def setUp(self):
        super().setUp()
        for package in self.packages.glob("*.deb"):
            (self.folder / package.name).hardlink_to(package)
        self.run_to_end("sh", "-c", CERTIFICATES, cwd=self.folder)
        self.run_to_end("sh", "-ec", "ip link add campus type bridge; ip link set campus up")
        self.addCleanup(subprocess.run, ["ip", "link", "delete", "campus"])
        names = [f"{address} {name}.example.edu" for name, address in ADDRESSES.items()]
        names += [f"{ADDRESSES[name]} lecture.example.edu" for name in ("relay1", "relay2")]
        (self.folder / "hosts").write_text("\n".join(["127.0.0.1 localhost", *names, ""]))
        self.hosts = {}

    def boot(self, name):
        (self.folder / name).mkdir()
        host = self.start("unshare", "--net", "--mount", "--pid", "--kill-child", "sh", "-c", BOOT, "sh",
                          self.folder / name)
        self.assertEqual(host.stdout.readline(), "booted\n", host.log.read_text())
        self.hosts[name] = host.pid
        from_a_sibling = [word for word in self.enter(name) if not word.startswith("--pid")]
        (self.folder / f"{name}.example.edu").write_text(shlex.join(from_a_sibling))
        self.run_to_end("sh", "-ec", f"ip link add v{host.pid} type veth peer eth0 netns {host.pid};"
                                     f"ip link set v{host.pid} master campus up")
        self.on(name, f"ip address add {ADDRESSES[name]}/24 dev eth0; ip link set eth0 up; ip link set lo up;"
                      "cp hosts /etc/hosts; cat ca.crt >>/etc/ssl/certs/ca-certificates.crt;"
                      "rm -rf /etc/holdfast")

    def enter(self, name):
        spaces = f"/proc/{self.hosts[name]}/ns"
        return ["nsenter", f"--net={spaces}/net", f"--mount={spaces}/mnt", f"--pid={spaces}/pid_for_children",
                f"--wdns={self.folder}"]

    def on(self, name, script, code=0):
        """Runs `script` as an operator's shell on that host would."""
        path = f"{SOURCE}/tests/operations/stand_ins:/usr/sbin:/usr/bin:/sbin:/bin"
        return self.run_to_end(*self.enter(name), "bash", "-eo", "pipefail", "-c", script, code=code,
                               env={"PATH": path, "HOME": str(self.folder), "UNDER_UNIT": str(UNDER_UNIT)})

    def drop(self, name, packets):
        self.on(name, "nft 'add table inet f; add chain inet f in { type filter hook input priority 0; };"
                      f"add rule inet f in {packets} drop'")

    def present(self, url):
        self.presenter = self.start(
            *self.enter("student"), "setpriv", "--pdeathsig", "KILL", "ffmpeg", "-re", "-f", "lavfi", "-i",
            "testsrc2=s=640x360:r=30", "-f", "lavfi", "-i", "sine", "-c:v", "libx264", "-tune", "zerolatency",
            "-g", 30, "-c:a", "aac", "-f", "mpegts", url)

    def fleet(self):
        return json.loads(self.on("encoder", "holdfast status --json || true").splitlines()[0])

    def open_in_browser(self, link):
        trust = "--ignore-certificate-errors-spki-list=" + (self.folder / "key.hash").read_text().strip()
        self.start(*self.enter("student"), "chromium", "--headless", "--no-sandbox", "--disable-gpu", trust,
                   "--disable-background-networking", "--webtransport-developer-mode",
                   "--remote-debugging-port=0", "--user-data-dir=/run/profile", link,
                   env={"PATH": os.environ["PATH"], "HOME": "/run", "TMPDIR": "/run"})

    def follow(self, page, is_wanted=lambda names: names != "campus"):
        """Boots the hosts that the page names. It gives each step's script and last output as it is done."""
        steps = [(re.split(", | and ", names), script)
                 for names, script in re.findall(r"```sh\n# On (.*?)\n(.*?)```", (SOURCE / page).read_text(), re.S)
                 if is_wanted(names)]
        for name in {"student"}.union(*(names for names, _ in steps)):
            self.boot(name)
        for names, script in steps:
            for name in names:
                print(f"--- on {name}\n{script}{(output := self.on(name, script))}", flush=True)
            yield script, output

    def test_the_manual_brings_up_a_campus(self):
        def watchers():
            status = json.loads(self.on("relay3", "holdfast status --json || true").splitlines()[0])
            return status["well"] and [(each["state"], each["viewers"]) for each in status["lectures"]]

        for _, output in self.follow("docs/campus.md"):
            if link := re.search(r"https://lecture.example.edu/#ticket=\S+", output):
                self.present(re.search(r"srt://\S+", output)[0])
                self.open_in_browser(link[0])
                until("the student to watch", lambda: watchers() == [("live", 1)])
        self.assertEqual(output.count("Campus, version"), 6, "every host was restarted")
        until("the student to watch on", lambda: watchers() == [("live", 1)])
        self.assertIn("1 members", self.on("pool2", "holdfast status --stream physics --wait 30"))
        self.assertIn("encoder adopted", self.on("pool1", "cat /run/units/*.log"))
        self.assertNotRegex(self.on("relay1", "cat /etc/holdfast/*.toml"), r"signing_keys|input_secret|\ntoken")
        self.assertNotRegex(self.on("relay1", "holdfast doctor --id 1"), "warn")
        self.assertIn("1 presenter on the line", output)
        self.presenter.kill()
        until("the source to be missed", lambda: "is lost in: physics" in self.on("control", "holdfast status || true"))
        self.on("control", "holdfast status --wait 30")
        self.drop("pool2", "tcp dport 7500")
        self.assertEqual(re.findall(r"FAIL .* (\w+-\d)", self.on("control", "holdfast doctor", code=1)), ["agent-2"])

    def test_the_manual_brings_up_a_campus_on_one_host(self):
        def watchers():
            status = json.loads(self.on("campus", "holdfast status --json || true").splitlines()[0])
            return status["well"] and [(each["state"], each["viewers"]) for each in status["lectures"]]

        [*_, (_, output)] = self.follow("docs/campus.md", lambda names: names == "campus")
        self.present(re.search(r"srt://\S+", output)[0])
        self.open_in_browser(re.search(r"https://campus.example.edu/#ticket=\S+", output)[0])
        until("the student to watch", lambda: watchers() == [("live", 1)])

    def test_the_manual_brings_up_a_secured_fleet(self):
        is_watching = False
        for script, output in self.follow("docs/operations.md"):
            if link := re.search(r"https://lecture.example.edu/#ticket=\S+", output):
                self.open_in_browser(link[0])
                is_watching = True
            # A person takes a moment between steps.
            if "enable --now holdfast-encoder" in script:
                until("the encoder to listen", lambda: '"ready"' in self.on("encoder", "cat /run/units/*.out"))
            if "relay@2" in script or (is_watching and "drain" not in script):
                until("both relays", lambda: self.fleet()["fleet"]["relays"] == 2)
            if is_watching:
                until("the student to be a member", lambda: self.fleet()["fleet"]["members"] == 1)
        self.assertTrue(is_watching)

        logs = self.on("relay1", "cat /run/units/*.log") + self.on("relay2", "cat /run/units/*.log")
        self.assertIn('"transport":"webtransport"', logs)
        curl = "curl -s -o /dev/null -w '%{http_code}' "
        self.assertEqual(self.on("student", curl + "https://lecture.example.edu/join"), "401")
        self.assertEqual(self.on("student", curl + "http://encoder.example.edu:7401/", code=7), "000")
        self.assertIn("denied", self.on("relay1", "runuser -u nobody ls /etc/holdfast", code=2))

        self.drop("relay1", "udp dport 443")
        report = self.on("encoder", "holdfast doctor", code=1)
        self.assertEqual(re.findall(r"FAIL +(relay \d) +(\w+)", report), [("relay 1", "WebTransport")])


if __name__ == "__main__":
    # The campus is a network namespace too, so nothing here touches this machine's own network.
    if sys.argv[1:2] != ["inside"]:
        if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
            print("This test needs root, to make namespaces.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", __file__, "inside", *sys.argv[1:]])
    unittest.main(argv=sys.argv[1:])
