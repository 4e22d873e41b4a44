"""`doctor` fails each setup that would fail a student, or a server's next start."""

import os
import secrets
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

from rig import HOLDFAST, OVERLAY, ProcessTest, free_port, until


class DoctorTest(ProcessTest):
    """Two relays with their own certificates, behind the name lecture.example.edu."""

    def setUp(self):
        super().setUp()
        self.config, self.port = self.folder / "fleet.toml", free_port()
        self.token, self.ca = secrets.token_hex(32), self.folder / "ca.pem"
        encoder = self.encoder = f"127.0.0.1:{free_port()}"
        self.admin = f"127.0.0.1:{free_port()}"
        self.text = f"""
            fleet = {{url = "https://lecture.example.edu:{self.port}", encoder = "{encoder}", \
                      secret = "{secrets.token_hex(32)}", admin_token = "{self.token}"}}
            access.signing_keys = ["{secrets.token_hex(32)}"]
            encoder.listen = "{encoder}"
        """
        for number in (1, 2):
            self.certify(number, "lecture", f"relay{number}")
            self.text += f"""
                [relays.{number}]
                listen = "127.0.0.{number}:{self.port}"
                advertise = "relay{number}.example.edu"
                admin_listen = "127.0.0.1:{free_port()}"
                certificate = "{number}.crt"
                private_key = "{number}.key"
            """
        self.config.write_text(self.text)
        self.start(HOLDFAST, "encoder", "--config", self.config, "--admin-listen", self.admin)
        self.relays = {number: self.serve(number) for number in (1, 2)}

    def certify(self, number, *names, hours=2160, hours_used=0):
        chain, key = self.folder / f"{number}.crt", self.folder / f"{number}.key"
        start = time.time() - 3600 * hours_used
        dates = [time.strftime("%Y%m%d%H%M%SZ", time.gmtime(at)) for at in (start, start + 3600 * hours)]
        index, settings, request = (self.folder / name for name in ("index", "ca.cnf", "request"))
        index.write_text("")
        settings.write_text(f"[own]\ndatabase = {index}\nrand_serial = yes\npolicy = any\ncopy_extensions = copy\n"
                            "[any]\ncommonName = supplied")
        self.run_to_end("openssl", "req", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
                        "-subj", f"/CN={secrets.token_hex(4)}", "-out", request, "-keyout", key,
                        "-addext", "subjectAltName=" + ",".join(f"DNS:{name}.example.edu" for name in names))
        self.run_to_end("openssl", "ca", "-batch", "-notext", "-selfsign", "-config", settings, "-name", "own",
                        "-md", "sha256", "-keyfile", key, "-in", request, "-outdir", self.folder, "-out", chain,
                        "-startdate", dates[0], "-enddate", dates[1])
        with self.ca.open("a") as trusted:
            trusted.write(chain.read_text())

    def serve(self, number):
        relay = self.start(HOLDFAST, "relay", "--config", self.config, "--id", number)
        self.run_to_end(HOLDFAST, "status", "--config", self.config, "--id", number, "--wait", 60)
        return relay

    def stop(self, number):
        self.relays[number].kill()
        self.relays[number].wait()

    def doctor(self, *arguments, code=1, **settings):
        return self.run_to_end(HOLDFAST, "doctor", "--config", self.config, "--ca-file", self.ca, *arguments,
                               code=code, env=os.environ | settings)

    def test_an_address_that_leads_to_another_relay(self):
        self.doctor(code=0)
        self.config.write_text(self.text.replace("relay2.example", "relay1.example"))
        self.assertRegex(self.doctor(), r"FAIL +relay 2 +page .* is relay 1")

    def test_each_address_of_the_shared_name_and_each_served_certificates_end(self):
        self.stop(2)
        self.certify(2, "relay2", hours_used=1800)
        self.serve(2)
        report = self.doctor()
        self.assertRegex(report, r"FAIL +students +page .* at 127.0.0.2")
        self.assertRegex(report, r"warn +relay 2 +certificate +the one served by .* has 14 days left")

    def test_a_short_lived_certificate_is_judged_by_the_share_of_its_life(self):
        for hours_used, verdict in ((0, "ok .* 6 days"), (80, "ok .* 3 days"), (130, "warn .* 29 hours")):
            self.stop(2)
            self.certify(2, "lecture", "relay2", hours=160, hours_used=hours_used)
            self.relays[2] = self.serve(2)
            lines = [line for line in self.doctor("--id", 2, code=0).splitlines() if " left" in line]
            self.assertGreaterEqual(len(lines), 2, "the file's, and the one that is served")
            for line in (line for line in lines if "relay 2" in line):
                self.assertRegex(line, verdict)

    def test_certificate_files_that_the_relay_does_not_serve(self):
        self.doctor("--id", 1, code=0)
        chain, key = self.folder / "1.crt", self.folder / "1.key"
        leaf = chain.read_text()
        chain.write_text(leaf.strip() + leaf)
        self.assertRegex(self.doctor("--id", 1), r"FAIL +relay 1 +certificate")
        key.unlink()
        self.assertRegex(self.doctor("--id", 1), r"FAIL +relay 1 +certificate .*1.key")
        # The relay keeps its old one, since this lacks a name.
        self.certify(1, "relay1")
        self.assertRegex(self.doctor("--id", 1), r"FAIL +relay 1 +certificate +it does not serve")

    def test_a_relay_that_is_down_or_runs_with_an_old_file(self):
        self.config.write_text(self.text.replace(self.token, secrets.token_hex(32)))
        self.assertRegex(self.doctor("--id", 2), r"FAIL +relay 2 +fleet .*401")
        self.config.write_text(self.text + f'[relays.99]\nmax_viewers = 0\nadmin_listen = "127.0.0.1:{free_port()}"')
        self.assertRegex(self.doctor("--id", 99), r"FAIL +relay 99 +fleet .*does not answer")

    def test_an_encoder_that_still_runs_with_the_old_stream(self):
        self.assertRegex(self.doctor(HOLDFAST_FLEET_STREAM="physics", HOLDFAST_ENCODER_ADMIN_LISTEN=self.admin),
                         r'FAIL +encoder +fleet .*carries the stream "lecture"')

    def test_an_encoder_that_still_runs_with_the_old_admin_token(self):
        self.config.write_text(self.text.replace(self.token, secrets.token_hex(32)))
        self.assertRegex(self.doctor(HOLDFAST_ENCODER_ADMIN_LISTEN=self.admin), r"FAIL +encoder +fleet .*401")

    def test_two_relays_with_one_id(self):
        self.start(HOLDFAST, "relay", "--config", self.config, "--id", 2, "--listen", f"127.0.0.1:{free_port()}",
                   "--admin-listen", f"127.0.0.1:{free_port()}")
        status = [HOLDFAST, "status", "--config", self.config, "--admin", self.admin]
        until("the fleet page to see both",
              lambda: "doubled" in subprocess.run(status, capture_output=True, text=True, check=False).stdout)
        self.assertRegex(self.doctor(HOLDFAST_ENCODER_ADMIN_LISTEN=self.admin),
                         r"FAIL +encoder +fleet +relay 2 is doubled")

    def test_a_standby_that_the_running_encoder_does_not_know(self):
        self.config.write_text(self.text.replace(f'encoder = "{self.encoder}"',
                                                 f'encoder = ["{self.encoder}", "127.0.0.1:{free_port()}"]'))
        report = self.doctor(HOLDFAST_ENCODER_ADMIN_LISTEN=self.admin)
        self.assertRegex(report, r"FAIL +encoder 1 +standby .*lone encoder")
        self.assertNotIn("fleet.voters = []", report)
        told = self.run_to_end(HOLDFAST, "status", "--config", self.config, "--admin", self.admin, code=1)
        self.assertIn("names two encoders", told)

    def test_an_installed_file_that_the_servers_user_cannot_read(self):
        (self.folder / "disk").mkdir()
        script = f"""{OVERLAY}
            printf 'root:x:0:0:::\\nholdfast:x:987:987:::\\n' >/etc/passwd
            rm -rf /etc/holdfast; install -d -m 750 -g 987 /etc/holdfast; cd /etc/holdfast
            install -m 640 {self.config} holdfast.toml
            look() {{ echo "$1: $({HOLDFAST} doctor --config holdfast.toml --ca-file {self.ca} | grep ' file ')"; }}
            look root; chgrp 987 holdfast.toml; look group; chmod 700 .; look folder"""
        report = self.run_to_end("unshare", "--mount", "sh", "-c", script, "sh", self.folder / "disk")
        self.assertRegex(report, r"root: FAIL.*cannot read it.*/etc/holdfast.*\ngroup: ok.*\nfolder: FAIL")

    def test_settings_that_a_restart_would_meet(self):
        self.assertRegex(self.doctor(HOLDFAST_ENCODER_INPUT="srt://0.0.0.0:9000"), r"FAIL.*encoder.input.*passphrase")
        local = {"HOLDFAST_ENCODER_INPUT": "srt://127.0.0.1:9000?mode=listener",
                 "HOLDFAST_RELAY_INPUT": "srt://0.0.0.0:9001"}
        self.assertRegex(self.doctor(**local), r"FAIL +relay 1 .*relay.input.*passphrase")
        self.assertIn("10 to 79", self.doctor(**local, HOLDFAST_ENCODER_INPUT_PASSPHRASE="short"))
        self.doctor(**local, HOLDFAST_ENCODER_INPUT_PASSPHRASE="long enough now", code=0)
        self.assertRegex(self.doctor(HOLDFAST_RELAY_EGRESS_MBPS="10"), r"FAIL +config +seats +the fleet seats 0")
        self.config.write_text(self.text.replace("fleet = {", "fleet = {voters = [1, 2, 3], "))
        self.assertRegex(self.doctor(), r"FAIL.*names relay 3.*take it out")


HOSTS = """127.0.0.1 localhost relay1.example.edu lecture.example.edu
127.0.0.2 relay2.example.edu lecture.example.edu"""

if __name__ == "__main__":
    # In a namespace, so that this machine's own names stay as they are.
    if sys.argv[1:2] != ["inside"]:
        if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
            print("This test needs root, to make namespaces.")
            sys.exit(77)
        os.execvp("unshare", ["unshare", "--mount", sys.executable, "-B", __file__, "inside", *sys.argv[1:]])
    with tempfile.NamedTemporaryFile() as hosts:
        Path(hosts.name).write_text(HOSTS)
        subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)
        unittest.main(argv=sys.argv[:1] + sys.argv[2:])
