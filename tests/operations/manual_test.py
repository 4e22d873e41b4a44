"""Follows docs/operations.md word for word, on hosts that are namespaces with a disk overlay each.

The package, apt, the users, the ports and the browser are real. `ssh`, `sudo` and `systemctl` are the
stand-ins in stand_ins/, and the CA is the test's own.
"""

import json
import os
import re
import shlex
import subprocess
import sys
import unittest

from rig import HOLDFAST, OVERLAY, SOURCE, ProcessTest, until

ADDRESSES = {"encoder": "192.0.2.10", "relay1": "192.0.2.11", "relay2": "192.0.2.12", "student": "192.0.2.99"}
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
    def setUp(self):
        super().setUp()
        self.run_to_end("cpack", "--config", HOLDFAST.parent / "CPackConfig.cmake", "-B", self.folder)
        self.run_to_end("sh", "-c", CERTIFICATES, cwd=self.folder)
        self.run_to_end("sh", "-ec", "ip link add campus type bridge; ip link set campus up")
        names = [f"{address} {name}.example.edu" for name, address in ADDRESSES.items()]
        names += [f"{ADDRESSES[name]} lecture.example.edu" for name in ("relay1", "relay2")]
        (self.folder / "hosts").write_text("\n".join(["127.0.0.1 localhost", *names, ""]))
        self.hosts = {}
        for name, address in ADDRESSES.items():
            self.boot(name, address)

    def boot(self, name, address):
        (self.folder / name).mkdir()
        host = self.start("unshare", "--net", "--mount", "--pid", "--kill-child", "sh", "-c", BOOT, "sh",
                          self.folder / name)
        self.assertEqual(host.stdout.readline(), "booted\n", host.log.read_text())
        self.hosts[name] = host.pid
        from_a_sibling = [word for word in self.enter(name) if not word.startswith("--pid")]
        (self.folder / f"{name}.example.edu").write_text(shlex.join(from_a_sibling))
        self.run_to_end("sh", "-ec", f"ip link add {name} type veth peer eth0 netns {host.pid};"
                                     f"ip link set {name} master campus up")
        self.on(name, f"ip address add {address}/24 dev eth0; ip link set eth0 up; ip link set lo up;"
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
                               env={"PATH": path, "HOME": str(self.folder)})

    def fleet(self):
        return json.loads(self.on("encoder", "holdfast status --json || true").splitlines()[0])

    def open_in_browser(self, link):
        trust = "--ignore-certificate-errors-spki-list=" + (self.folder / "key.hash").read_text().strip()
        self.start(*self.enter("student"), "chromium", "--headless", "--no-sandbox", "--disable-gpu", trust,
                   "--disable-background-networking", "--webtransport-developer-mode",
                   "--remote-debugging-port=0", "--user-data-dir=/run/profile", link,
                   env={"PATH": os.environ["PATH"], "HOME": "/run", "TMPDIR": "/run"})

    def test_the_manual_brings_up_a_secured_fleet(self):
        steps = re.findall(r"```sh\n# On (.*?)\n(.*?)```", (SOURCE / "docs/operations.md").read_text(), re.S)
        is_watching = False
        for names, script in steps:
            for name in re.split(", | and ", names):
                print(f"--- on {name}\n{script}{(output := self.on(name, script))}", flush=True)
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

        self.on("relay1", "nft 'add table inet f; add chain inet f in { type filter hook input priority 0; };"
                          "add rule inet f in udp dport 443 drop'")
        report = self.on("encoder", "holdfast doctor", code=1)
        self.assertEqual(re.findall(r"FAIL +(relay \d) +(\w+)", report), [("relay 1", "WebTransport")])


if __name__ == "__main__":
    # The campus is a network namespace too, so nothing here touches this machine's own network.
    if sys.argv[1:] != ["inside"]:
        if os.geteuid() != 0 or subprocess.run(["unshare", "--net", "--mount", "true"]).returncode != 0:
            print("This test needs root, to make namespaces.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--net", sys.executable, "-B", __file__, "inside"])
    unittest.main(argv=sys.argv[:1])
