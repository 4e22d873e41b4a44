"""Two encoders, from the file that `init --standby` writes."""

import json
import signal
import struct
import subprocess
import tomllib
import unittest
from typing import Any

from rig import HOLDFAST, PATIENCE_S, SWARM_SIZE, ProcessTest, free_port, get, until, write_small_scenario


class StandbyTest(ProcessTest):
    def setUp(self) -> None:
        super().setUp()
        self.config = self.folder / "fleet.toml"
        first, second, *relays = (f"127.0.0.1:{free_port()}" for _ in range(5))
        self.holdfast("init", "--encoder", first, "--standby", second, "--relay", *relays)
        text = self.config.read_text()
        for admin_port in (7399, 7401, 7402, 7404, 7406):
            text = text.replace(f':{admin_port}"', f':{free_port()}"')
        self.config.write_text(text)
        self.admin_ports: dict[int, int] = {}

    def holdfast(self, *arguments: str, code: int = 0) -> str:
        return str(self.run_to_end(HOLDFAST, *arguments, "--config", self.config, code=code))

    def start_encoder(self, number: int, *flags: Any) -> "subprocess.Popen[str]":
        encoder: subprocess.Popen[str] = self.start(HOLDFAST, "encoder", "--config", self.config, "--id", number,
                                                    *flags)
        assert encoder.stdout
        self.admin_ports[number] = json.loads(encoder.stdout.readline())["admin_port"]
        return encoder

    def standing(self, number: int) -> Any:
        token = tomllib.loads(self.config.read_text())["fleet"]["admin_token"]
        return json.loads(get(self.admin_ports[number], "/status", {"Authorization": f"Bearer {token}"})[1])

    def await_pair(self, leader: int, relays: int = 3) -> None:
        until("a leader with all relays",
              lambda: (status := self.standing(leader))["encoder"]["leads"] and status["fleet"]["relays"] == relays)
        until("a ready standby that hears them all",
              lambda: (status := self.standing(3 - leader))["encoder"]["ready"]
              and status["fleet"]["relays"] == relays)

    def test_an_encoder_must_be_told_which_it_is(self) -> None:
        self.assertIn("--id 1 or --id 2", self.holdfast("encoder", code=2))

    def test_an_encoder_warns_of_a_voter_that_has_no_section(self) -> None:
        self.config.write_text(self.config.read_text().replace("voters = [1, 2, 3]", "voters = [1, 2, 9]"))
        encoder: Any = self.start_encoder(1)
        until("its start", lambda: "encoder started" in encoder.log.read_text())
        lines = map(json.loads, encoder.log.read_text().splitlines())
        self.assertEqual([line["relay"] for line in lines if line["event"] == "voter has no section"], [9])

    def test_one_of_two_voters_is_replaced_while_it_still_runs(self) -> None:
        text = self.config.read_text()
        self.config.write_text(text.replace("voters = [1, 2, 3]", "voters = [1, 2]"))
        encoders = {number: self.start_encoder(number) for number in (1, 2)}
        for number in (1, 2, 3):
            self.start_relay(number)
        standby = until("a standby", lambda: [n for n in encoders if self.standing(n)["encoder"]["ready"]])[0]
        self.config.write_text(text.replace("voters = [1, 2, 3]", "voters = [1, 3]"))
        for number in (standby, 3 - standby):
            encoders[number].terminate()
            encoders[number].wait()
            self.start_encoder(number)
            self.await_pair(leader=3 - number)
        self.holdfast("status", "--wait", str(PATIENCE_S))

    def test_a_leader_that_is_deposed_saves_no_frame_that_it_never_sent(self) -> None:
        records = self.folder / "records"
        encoders = {number: self.start_encoder(number, "--input", "lavfi:testsrc2=s=320x180", "--records", records,
                                               "--save-stream", self.folder / f"{number}.ivf") for number in (1, 2)}
        for number in (1, 2, 3):
            self.start(HOLDFAST, "relay", "--config", self.config, "--id", number)
        for _ in range(4):
            standby = until("a standby", lambda: [n for n in encoders if self.standing(n)["encoder"]["ready"]])[0]
            encoders[3 - standby].send_signal(signal.SIGSTOP)
            until("a takeover", lambda: self.standing(standby)["encoder"]["leads"])
            encoders[3 - standby].send_signal(signal.SIGCONT)
        for encoder in encoders.values():
            encoder.terminate()
            encoder.wait()
        dump = self.run_to_end(HOLDFAST, "dump", records, "--event", "made")
        events = map(json.loads, dump.splitlines())
        made = {event["term"] << 32 | event["frame"] for event in events if event.get("event") == "made"}
        for number in encoders:
            rest, saved = memoryview((self.folder / f"{number}.ivf").read_bytes())[32:], set()
            while rest:
                size, frame = struct.unpack_from("<IQ", rest)
                saved.add(frame)
                rest = rest[12 + size:]
            self.assertTrue(saved)
            self.assertEqual(saved - made, set())
            decoded = self.run_to_end("ffprobe", "-v", "error", "-count_frames", "-show_entries",
                                      "stream=nb_read_frames", "-of", "csv=p=0", self.folder / f"{number}.ivf")
            self.assertEqual(decoded.strip(), str(len(saved)), "the frames that it followed decode too")

    def test_doctor_follows_a_takeover(self) -> None:
        first = self.start_encoder(1)
        self.start_encoder(2)
        for number in (1, 2, 3):
            self.start(HOLDFAST, "relay", "--config", self.config, "--id", number)
        self.await_pair(leader=1)
        self.assertRegex(self.holdfast("doctor"), r"ok +encoder 2 +standby +it stands by, and is ready")

        first.kill()
        until("the loss to be seen", lambda: not self.standing(2)["encoder"]["other"]["present"])
        report = self.holdfast("doctor", code=1)
        self.assertRegex(report, r"FAIL +encoder 1 +fleet port")
        self.assertRegex(report, r"FAIL +encoder 2 +standby +it does not hear the other")
        self.assertRegex(report, r"ok +encoder 2 +standby +it leads")

        self.start_encoder(1)
        self.await_pair(leader=2)
        self.assertRegex(self.holdfast("doctor"), r"ok +encoder 1 +standby +it stands by, and is ready")

    def test_status_does_not_wait_on_the_word_of_a_standby_that_has_gone(self) -> None:
        self.start_encoder(1)
        second = self.start_encoder(2)
        for number in (1, 2, 3):
            self.start_relay(number)
        self.assertIn("Encoder 1 leads", self.holdfast("status", "--wait", str(PATIENCE_S)))
        second.terminate()
        second.wait()
        self.holdfast("status", "--wait", "5", code=1)

    def test_status_misses_a_relay_that_was_added_to_the_file(self) -> None:
        for number in (1, 2):
            self.start_encoder(number)
        for number in (1, 2, 3):
            self.start_relay(number)
        self.await_pair(leader=1)
        with self.config.open("a") as file:
            file.write(f'[relays.4]\nlisten = "127.0.0.1:0"\nadmin_listen = "127.0.0.1:{free_port()}"\n')
        self.assertIn("In this file, but not in the fleet: relay 4.", self.holdfast("status", code=1))
        self.start_relay(4)
        until("the encoder to expect it",
              lambda: any(row["id"] == 4 and row["listed"] for row in self.standing(1)["relays"]))

    def start_relay(self, number: int) -> "subprocess.Popen[str]":
        relay: subprocess.Popen[str] = self.start(HOLDFAST, "relay", "--config", self.config, "--id", number)
        return relay

    def join(self, relay: int) -> None:
        place = tomllib.loads(self.config.read_text())["relays"][str(relay)]["listen"]
        self.start(HOLDFAST, "swarm", write_small_scenario(self.folder, 600), "--relay", f"{place},{place}",
                   "--ticket", self.holdfast("ticket", "--bare").strip())
        until("joiners to get in", lambda: self.standing(2)["fleet"]["members"] == SWARM_SIZE)

    def test_an_encoder_that_is_lost_with_most_voters_can_be_declared_dead(self) -> None:
        first = self.start_encoder(1)
        self.start_encoder(2)
        relays = [self.start_relay(number) for number in (1, 2, 3)]
        self.await_pair(leader=1)
        until("a refusal", lambda: "still heard" in self.holdfast("declare-dead", "1", code=1))
        for server in (first, *relays[:2]):
            server.kill()
        until("the keys to be blocked", lambda: self.standing(2)["encoder"]["keys_blocked"])
        self.assertRegex(self.holdfast("status", code=1), r"(?s)encoder +bad .*declare-dead 1.*capacity +bad")
        self.assertRegex(self.holdfast("doctor", code=1), r"FAIL +encoder 2 +voters +too few answer")
        until("the loss to be seen", lambda: not self.standing(2)["encoder"]["other"]["present"])
        seconds_admin = f"127.0.0.1:{self.admin_ports[2]}"
        self.assertIn("is not encoder 1", self.holdfast("declare-dead", "2", "--admin", seconds_admin, code=1))
        self.assertIn("with no votes", self.holdfast("declare-dead", "1"))
        until("the keys to be free", lambda: not self.standing(2)["encoder"]["keys_blocked"])
        self.assertIn("Encoder 1 has been declared dead", self.holdfast("status", code=1))

        self.join(relay=3)
        self.start_encoder(1)
        until("the declaration to end", lambda: not self.standing(2)["encoder"]["peer_declared_dead"])

    def test_a_voter_with_no_viewers_lets_joiners_in_after_a_site_is_lost(self) -> None:
        text = self.config.read_text().replace("voters = [1, 2, 3]", "voters = [1, 2, 9]")
        for site in ("north", "south", "south"):
            text = text.replace('# site = "north"', f'site = "{site}"', 1)
        self.config.write_text(f'{text}[relays.9]\nsite = "annex"\nmax_viewers = 0\nlisten = "127.0.0.1:0"\n'
                               f'admin_listen = "127.0.0.1:{free_port()}"\n')
        north = [self.start_encoder(1), self.start_relay(1)]
        self.start_encoder(2)
        for number in (2, 3, 9):
            self.start_relay(number)
        self.assertRegex(self.holdfast("status", "--wait", str(PATIENCE_S)), r"9 +annex +good .*takes no viewers")
        # That was the leader's word, and the standby's own figures can be a second older.
        self.await_pair(leader=1, relays=4)
        self.assertNotRegex(self.holdfast("doctor"), "warn")
        for server in north:
            server.kill()
        until("the takeover", lambda: self.standing(2)["encoder"]["leads"])
        self.join(relay=2)
        self.assertFalse(self.standing(2)["encoder"]["keys_blocked"])

    def test_doctor_fails_on_voters_that_differ_and_names_a_weak_layout(self) -> None:
        self.start_encoder(1)
        self.config.write_text(self.config.read_text().replace("voters = [1, 2, 3]", "voters = [1, 2]"))
        self.start_encoder(2)
        for number in (1, 2, 3):
            self.start_relay(number)
        until("both to notice", lambda: all(self.standing(each)["encoder"]["voters_differ"] for each in (1, 2)))
        report = self.holdfast("doctor", code=1)
        self.assertRegex(report, r"FAIL +encoder 1 +voters +it has \[1,2,3\], and the other encoder has others")
        self.assertRegex(report, r"warn +config +layout .* loss of relay 1 .* set fleet.voters = \[1, 2, 3\]")
        self.assertIn("different voters", self.holdfast("status", code=1))


if __name__ == "__main__":
    unittest.main()
