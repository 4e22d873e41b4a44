"""What a standby shows the class when its input is not the same live picture as the leader's."""

import itertools
import json
import os
import re
import resource
import signal
import sys
import time
import unittest
from pathlib import Path

from known_issue import known_issue
from late_fork import LateFork
from rig import HOLDFAST, PATIENCE_S, ProcessTest, free_port, get, until
from srt_tap import SrtTap

RECORDING_S = 12
FPS = 30
BAR = 1920


class StandbyInputTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.config = self.folder / "fleet.toml"
        self.admin_ports = {number: free_port() for number in (1, 2)}
        fleet = [f"127.0.0.1:{free_port()}" for _ in self.admin_ports]
        self.config.write_text(f"""
            fleet.encoder = {fleet}
            relay.listen = "127.0.0.1:0"
            relays = {{1 = {{}}, 2 = {{}}, 3 = {{}}, 4 = {{}}}}""" + "".join(f"""
            [encoders.{number}]
            listen = "{fleet[number - 1]}"
            admin_listen = "127.0.0.1:{admin_port}"
            """ for number, admin_port in self.admin_ports.items()))
        self.relays = {number: self.serve("relay", number) for number in (1, 2, 3)}

    def serve(self, role, number, *flags):
        server = self.start(HOLDFAST, role, "--config", self.config, "--id", number, *flags)
        self.assertTrue(server.stdout.readline(), server.log.read_text())
        return server

    def status(self, number):
        return json.loads(get(self.admin_ports[number], "/status")[1])

    def frames_of(self, number):
        metrics = get(self.admin_ports[number], "/metrics")[1]
        return int(re.search(r"^holdfast_frames_total\S* (\d+)", metrics, re.MULTILINE)[1])

    def present(self, place):
        return self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "testsrc=s=160x90:r=30", "-f", "lavfi",
                          "-i", "sine", "-c:v", "libx264", "-tune", "zerolatency", "-g", FPS, "-pix_fmt", "yuv420p",
                          "-f", "mpegts", place)

    def present_through_a_relay(self, is_tapped=False):
        """Gives that relay's process, and the encoders'."""
        text = self.config.read_text()
        for number in (1, 2):
            text = text.replace(f"[encoders.{number}]",
                                f'[encoders.{number}]\ninput = "srt://127.0.0.1:{free_port()}?mode=listener"')
        self.config.write_text(text)
        port = free_port()
        self.tap = SrtTap(port) if is_tapped else None
        copier = self.serve("relay", 4, "--input", f"srt://127.0.0.1:{port}?mode=listener")
        encoders = {number: self.serve("encoder", number) for number in (1, 2)}
        self.presenter = self.present(f"srt://127.0.0.1:{self.tap.port if is_tapped else port}")
        until("a standby that could take over", lambda: self.frames() > FPS and self.status(1)["well"])
        return copier, encoders

    def test_the_lecture_outlasts_the_relay_that_copies_it(self):
        copier, encoders = self.present_through_a_relay()
        place = f"srt://127.0.0.1:{free_port()}"
        self.serve("relay", 5, "--input", f"{place}?mode=listener")
        self.present(f"{place}?streamid=backup")
        until("the backup", lambda: "(backup) is connected" in encoders[1].log.read_text())
        frames = self.frames()
        until("its next key", lambda: self.frames() > frames + FPS)
        copier.kill()

        def has_dropped():
            self.assertEqual(self.status(1)["source"], "live")
            return "has dropped" in encoders[1].log.read_text()
        until("the end of the first call", has_dropped)

    @known_issue("source-relay-has-no-spare", "disconnected")
    def test_so_does_one_whose_sender_has_one_output(self):
        copier, encoders = self.present_through_a_relay()
        copier.kill()
        until("the end of the call", lambda: all("has dropped" in each.log.read_text() for each in encoders.values()))
        self.assertEqual(self.status(1)["source"], "live")

    def test_a_relay_that_restarts_ends_its_old_call(self):
        copier, _ = self.present_through_a_relay(is_tapped=True)
        until("its note of the call", lambda: any(path.read_text() for path in self.folder.rglob("*.calls")))
        copier.kill()
        copier.wait()
        self.serve("relay", 4, *copier.args[-2:])
        self.presenter.wait(3)  # by itself it gives up after 5 s
        until("its hang-up", lambda: self.tap.is_hung_up_on)

    def test_an_encoder_that_restarts_is_called_before_its_old_call_times_out(self):
        _, encoders = self.present_through_a_relay()
        encoders[2].kill()
        encoders[2].wait()
        encoder = self.serve("encoder", 2)
        started = time.monotonic()
        until("its presenter", lambda: "is called from" in encoder.log.read_text())
        self.assertLess(time.monotonic() - started, 3)  # libsrt gives up after 5 s

    def test_it_sends_nothing_when_its_source_goes_with_the_leader(self):
        copier, encoders = self.present_through_a_relay()
        leader = self.status(1)["encoder"]["leader"]
        frames = self.frames_of(3 - leader)
        copier.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        encoders[leader].send_signal(signal.SIGSTOP)
        until("the source to be missed", lambda: self.status(3 - leader)["source"] == "disconnected")
        self.assertEqual(self.frames_of(3 - leader), frames)

    @known_issue("pipes-out-of-step", "seconds are repeated", sometimes=True)
    def test_one_whose_pipe_is_behind_repeats_nothing(self):
        encoders, saved = {}, self.folder / "saved.ivf"
        for number, flags in ((1, ()), (2, ("--save-stream", saved))):
            os.mkfifo(pipe := self.folder / f"pipe-{number}")
            # Its brightness rises by two a second.
            self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", "color=s=64x64:r=30,geq=16+2*T:128:128",
                       "-t", 100, "-c:v", "libx264", "-tune", "zerolatency", "-f", "mpegts", "-y", pipe)
            encoders[number] = self.serve("encoder", number, "--input", pipe, *flags)
            until("three more seconds", lambda number=number: self.frames_of(1) > 3 * number * FPS)
        encoders[1].kill()
        until("the takeover", lambda: self.frames_of(2) > FPS)
        repeated = max(early[0] - late[0] for early, late in itertools.pairwise(self.first_rows(saved, 1))) / 2
        self.assertLess(repeated, 20)
        self.assertLess(repeated, 1.5, "seconds are repeated")

    def first_rows(self, saved, width):
        self.run_to_end("ffmpeg", "-v", "quiet", "-i", saved, "-vf", f"extractplanes=y,crop={width}:1", "-fps_mode",
                        "passthrough", "-f", "rawvideo", levels := self.folder / "levels")
        rows = levels.read_bytes()
        return [rows[at:at + width] for at in range(0, len(rows), width)]

    def test_one_whose_packets_come_later_repeats_nothing(self):
        self.take_over_behind_the_leader(lambda way: None, delay_s=1.5)

    def test_one_whose_packets_have_just_been_held_up_repeats_nothing(self):
        self.take_over_behind_the_leader(lambda way: way.hold_up(0.9), delay_s=0)

    def take_over_behind_the_leader(self, trouble, delay_s):
        saved, ports = self.folder / "saved.ivf", {number: free_port() for number in (1, 2)}
        fork = self.enterContext(LateFork(ports[1], ports[2], delay_s))
        # A white bar grows by a pixel with each picture.
        self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i",
                   f"color=s={BAR}x2:r={FPS},geq='16+219*lt(X,N)':128:128,scale={BAR}:64,setsar=1",
                   "-c:v", "libx264", "-tune", "zerolatency", "-g", FPS, "-flush_packets", 1,
                   "-f", "mpegts", f"udp://127.0.0.1:{fork.port}")
        leader = self.serve("encoder", 1, "--input", f"udp://127.0.0.1:{ports[1]}")
        until("the leader", lambda: self.frames_of(1) > 0)
        self.serve("encoder", 2, "--input", f"udp://127.0.0.1:{ports[2]}", "--save-stream", saved)
        until("a standby that could take over",
              lambda: self.status(2)["encoder"]["ready"] and self.status(2)["source"] == "live")
        frames = self.frames_of(1)
        until("pictures that both have had", lambda: self.frames_of(1) > frames + 3 * FPS)
        trouble(fork)
        leader.kill()
        until("the takeover", lambda: self.frames_of(2) > FPS)
        numbers = [sum(level > 128 for level in row) for row in self.first_rows(saved, BAR)]
        self.assertTrue(numbers[0] + 3 * FPS < numbers[-1] < BAR, numbers)
        self.assertEqual(numbers, sorted(numbers))

    def test_the_test_picture_is_no_source_beside_a_real_input(self):
        first = self.serve("encoder", 1, "--input", "lavfi:testsrc=s=160x90:r=30")
        until("the lecture", lambda: self.frames_of(1) > 0)
        self.serve("encoder", 2)
        until("the standby to lack a source", lambda: self.status(2)["source"] != "live")
        first.kill()
        until("the takeover", lambda: self.status(2)["encoder"]["leads"])
        self.serve("encoder", 1, "--input", "lavfi:testsrc=s=160x90:r=30")
        until("the lecture again", lambda: self.frames_of(1) > 0)
        self.assertEqual(self.frames_of(2), 0)

    def test_the_test_picture_starts_after_a_lecture_while_the_other_encoder_is_off(self):
        first = self.serve("encoder", 1, "--input", "lavfi:testsrc=s=160x90:r=30")
        until("the lecture", lambda: self.frames_of(1) > FPS)
        first.kill()
        first.wait()
        self.serve("encoder", 1)
        until("the test picture", lambda: self.frames_of(1) > 0)

    def test_two_encoders_give_a_presenter_one_latency_however_far_they_are(self):
        latencies = set()
        for number, round_trip_ms in ((1, 2), (2, 150)):
            near, far = (f"127.0.0.1:{free_port()}" for _ in range(2))
            encoder = self.serve("encoder", number, "--input", f"srt://{near}?mode=listener")
            link = self.start(HOLDFAST, "lossy-link", "--loss-pct", 0, "--rtt-ms", round_trip_ms, "--listen", far,
                              "--to", near)
            self.assertTrue(link.stdout.readline())
            self.present(f"srt://{far}?connect_timeout={PATIENCE_S}000")
            until("the call", lambda: "with a latency" in encoder.log.read_text())
            latencies.update(re.findall(r"with a latency of (\d+)", encoder.log.read_text()))
        self.assertEqual(len(latencies), 1, latencies)

    def test_it_does_not_wait_out_the_latency_when_a_relay_goes_with_the_leader(self):
        self.lose_a_relay_with_the_leader("listener", "caller")

    def test_nor_does_one_that_calls_its_sender(self):
        self.lose_a_relay_with_the_leader("caller", "listener")

    def lose_a_relay_with_the_leader(self, encoders_mode, senders_mode):
        latency_s = 3
        encoders = {}
        for number in (1, 2):
            place = f"srt://127.0.0.1:{free_port()}"
            self.present(f"{place}?mode={senders_mode}&connect_timeout={PATIENCE_S}000")
            url = f"{place}?mode={encoders_mode}&latency={latency_s}000000&connect_timeout=9000"
            encoders[number] = self.serve("encoder", number, "--input", url)
        until("a standby that could take over", lambda: self.frames() > FPS and all(
            self.status(number)["source"] == "live" for number in (1, 2)) and any(
            self.status(number)["encoder"]["ready"] for number in (1, 2)))
        leader = self.status(1)["encoder"]["leader"]
        frames, since = self.frames_of(3 - leader), time.monotonic()
        encoders[leader].kill()
        self.relays[3].kill()
        until("the takeover", lambda: self.frames_of(3 - leader) > frames)
        self.assertLess(time.monotonic() - since, latency_s - 0.5)

    def test_a_limit_on_the_saved_streams_size_does_not_stop_the_lecture(self):
        saved = self.folder / "saved.ivf"
        encoder = self.serve("encoder", 1, "--input", "lavfi:testsrc2=s=320x180", "--save-stream", saved)
        resource.prlimit(encoder.pid, resource.RLIMIT_FSIZE, (20_000, 20_000))
        until("the limit", lambda: encoder.poll() is not None or "too large" in encoder.log.read_text())
        self.assertIsNone(encoder.poll())

    def record(self, name, seconds, *flags):
        talk = self.folder / name
        self.run_to_end("ffmpeg", "-v", "error", "-f", "lavfi", "-i", f"testsrc=s=160x90:r={FPS}", "-f", "lavfi",
                        "-i", "sine", "-t", seconds, "-g", FPS // 2, "-pix_fmt", "yuv420p", *flags, talk)
        return talk

    def offer_part(self, share, options=""):
        """Gives a recording, and a URL whose answer stops after that share of it."""
        talk = self.record("talk.mp4", 8, "-movflags", "+faststart")
        server = self.start(sys.executable, Path(__file__).parents[1] / "media/input/web_server.py", self.folder)
        return talk, f"{server.stdout.readline().strip()}talk.mp4?whole&cut={int(talk.stat().st_size * share)}{options}"

    def test_a_whole_copy_goes_on_when_the_leaders_download_is_cut_short(self):
        talk, url = self.offer_part(0.5)
        self.serve("encoder", 1, "--input", url)
        until("the lecture", lambda: self.frames_of(1) > 0)
        self.serve("encoder", 2, "--input", talk)
        until("the end", lambda: all(self.status(number)["source"] == "ended" for number in (1, 2)))
        self.assertGreater(self.frames_of(2), 0)

    def play_beside_a_standby(self, leaders_input, standbys_input):
        self.serve("encoder", 1, "--input", leaders_input)
        until("the lecture", lambda: self.frames_of(1) > 0)
        self.serve("encoder", 2, "--input", standbys_input)
        until("the end", lambda: all(self.status(number)["source"] == "ended" for number in (1, 2)))

    def test_a_whole_copy_goes_on_at_once_when_the_leaders_mpeg_ts_file_is_cut_short(self):
        talk, cut = self.record("talk.ts", 8, "-muxrate", "3M"), self.folder / "cut.ts"
        cut.write_bytes(talk.read_bytes()[:talk.stat().st_size * 3 // 5])
        self.play_beside_a_standby(cut, talk)
        self.assertGreater(self.frames(), 7.5 * FPS, "part of the whole copy was lost")

    def test_a_whole_copy_goes_on_at_once_when_the_leaders_download_stalls(self):
        talk, url = self.offer_part(0.75, "&stall=99")
        self.serve("encoder", 1, "--input", url)
        until("the lecture", lambda: self.frames_of(1) > 0)
        self.serve("encoder", 2, "--input", talk)
        until("the end", lambda: self.status(2)["source"] == "ended")
        self.assertGreater(self.frames_of(2), 0, "the rest was never shown")

    def test_a_standby_whose_download_stalls_plays_nothing_after_the_end(self):
        talk, url = self.offer_part(0.75, "&stall=11")
        self.play_beside_a_standby(talk, url)
        self.assertEqual(self.frames_of(2), 0, "the standby played it again")

    def test_a_standby_whose_copy_ends_before_the_leaders_place_plays_none_of_it(self):
        talk, cut = self.record("talk.ts", 40, "-muxrate", "3M"), self.folder / "cut.ts"
        cut.write_bytes(talk.read_bytes()[:talk.stat().st_size // 10])
        leader = self.serve("encoder", 1, "--input", talk)
        until("more than the copy", lambda: self.frames_of(1) > 6 * FPS)
        standby = self.serve("encoder", 2, "--input", cut)
        self.wait_beside(standby)
        leader.kill()
        until("the takeover", lambda: self.status(2)["encoder"]["leads"])
        time.sleep(5)  # longer than its copy
        self.assertEqual(self.frames_of(2), 0, "the standby played it again")

    def wait_beside(self, standby):
        until("the standby to have nothing",
              lambda: "waits for more" in standby.log.read_text() or self.status(2)["source"] == "ended")

    def test_a_copy_that_arrives_after_the_leaders_death_goes_on_from_its_place(self):
        talk, copy = self.record("talk.ts", 20, "-muxrate", "3M"), self.folder / "copy.ts"
        copy.write_bytes(talk.read_bytes()[:talk.stat().st_size // 5])
        leader = self.serve("encoder", 1, "--input", talk)
        until("more than the copy", lambda: self.frames_of(1) > 6 * FPS)
        self.wait_beside(self.serve("encoder", 2, "--input", copy))
        leader.send_signal(signal.SIGSTOP)
        time.sleep(4)
        self.assertEqual(self.frames_of(2), 0, "the standby played it again")
        copy.write_bytes(talk.read_bytes())
        until("the end", lambda: self.status(2)["source"] == "ended")
        self.assertTrue(0 < self.frames_of(2) < 15 * FPS, self.frames_of(2))

    def test_a_standby_that_never_heard_the_leader_alive_goes_on_from_its_place(self):
        talk = self.record("talk.ts", 20)
        leader = self.serve("encoder", 1, "--input", talk)
        until("half of it", lambda: self.frames_of(1) > 10 * FPS or self.status(1)["source"] == "ended")
        standby = self.serve("encoder", 2, "--input", talk)
        standby.send_signal(signal.SIGSTOP)
        time.sleep(0.5)
        leader.kill()
        time.sleep(2)
        standby.send_signal(signal.SIGCONT)
        until("the end", lambda: self.status(2)["source"] == "ended")
        self.assertTrue(0 < self.frames_of(2) < 13 * FPS, self.frames_of(2))

    def test_another_recording_is_not_played_from_the_leaders_place(self):
        self.expect_a_refusal(self.record("talk.mp4", 40), self.record("other.mp4", 12))

    def test_nor_is_one_that_has_the_same_intro_and_states_no_length(self):
        self.expect_a_refusal(self.record("talk.ts", 40), self.record("other.ts", 40, "-vf", "hflip=enable='gt(t,2)'"))

    def expect_a_refusal(self, talk, other):
        leader = self.serve("encoder", 1, "--input", talk)
        until("some of it", lambda: self.frames_of(1) > FPS)
        standby = self.serve("encoder", 2, "--input", other)
        until("both to say why", lambda: all("another recording" in str(self.status(number)) for number in (1, 2)))
        self.assertIn("another recording", standby.log.read_text())
        leader.kill()
        until("the takeover", lambda: self.status(2)["encoder"]["leads"])
        time.sleep(1)
        self.assertEqual((self.frames_of(2), self.status(2)["source"]), (0, "disconnected"))
        self.assertIn("another recording", str(self.status(2)))

    def test_a_next_lecture_is_refused_beside_one_that_has_ended_and_plays_once_both_were_stopped(self):
        leader = self.serve("encoder", 1, "--input", self.record("first.ts", 2))
        until("the first lecture's end", lambda: self.status(1)["source"] == "ended")
        talk = self.record("next.ts", 6)
        standby = self.serve("encoder", 2, "--input", talk)
        until("its refusal", lambda: self.status(2)["source"] == "ended")
        self.assertIn("to begin anew, stop both first", standby.log.read_text())
        self.assertEqual(self.frames_of(2), 0)
        for encoder in (standby, leader):
            encoder.kill()
            encoder.wait()
        self.serve("encoder", 2, "--input", talk)
        until("the end", lambda: self.status(2)["source"] == "ended")
        self.assertGreater(self.frames_of(2), 5 * FPS)

    def test_restarting_one_and_then_the_other_plays_no_ended_recording_again(self):
        talk = self.record("talk.mp4", 2)
        encoders = {number: self.serve("encoder", number, "--input", talk) for number in (1, 2)}
        until("the end", lambda: all(self.status(number)["source"] == "ended" for number in (1, 2)))
        time.sleep(3)  # until a standby no longer hurries through the last pictures
        leader = 1 if self.status(1)["encoder"]["leads"] else 2
        for number in (3 - leader, leader):
            encoders[number].kill()
            encoders[number].wait()
            if number == leader:
                until("the takeover", lambda: self.status(3 - leader)["encoder"]["leads"])
            encoders[number] = self.serve("encoder", number, "--input", talk)
            until("its refusal", lambda: "is not played" in encoders[number].log.read_text())
        time.sleep(3)  # longer than the recording
        self.assertEqual(self.frames(), 0)

    def test_nor_does_one_that_restarts_while_no_relay_can_tell_it_of_the_end(self):
        talk = self.record("talk.mp4", 2)
        encoders = {number: self.serve("encoder", number, "--input", talk) for number in (1, 2)}
        until("the end", lambda: all(self.status(number)["source"] == "ended" for number in (1, 2)))
        for server in (*self.relays.values(), encoders[1]):
            server.kill()
            server.wait()
        restarted = self.serve("encoder", 1, "--input", talk)
        until("its end", lambda: self.status(1)["source"] == "ended")
        self.assertIn("is not played", restarted.log.read_text())

    def test_a_restart_in_mid_lecture_with_no_relay_goes_on_from_the_others_place(self):
        talk = self.record("talk.mp4", RECORDING_S)
        encoders = {number: self.serve("encoder", number, "--input", talk) for number in (1, 2)}
        until("half of it", lambda: self.frames() > RECORDING_S * FPS / 2 or self.status(1)["source"] == "ended")
        for server in (*self.relays.values(), encoders[1]):
            server.kill()
            server.wait()
        self.serve("encoder", 1, "--input", talk)
        until("the other's end", lambda: self.status(2)["source"] == "ended")
        for number in self.relays:
            self.serve("relay", number)
        until("its own end", lambda: self.status(1)["source"] == "ended")
        self.assertLess(self.frames_of(1), FPS, "it played the lecture again")

    def test_a_copy_that_has_run_out_before_any_relay_was_up_ends_no_lecture(self):
        for relay in self.relays.values():
            relay.kill()
            relay.wait()
        talk = self.record("talk.mp4", 1)
        self.serve("encoder", 2, "--input", talk)
        until("its end", lambda: self.status(2)["source"] == "ended")
        later = self.serve("encoder", 1, "--input", talk)
        until("the other's end", lambda: self.status(1)["source"] == "ended")
        self.assertNotIn("is not played", later.log.read_text())

    def list_segments(self, numbers, ending=""):
        text = f"#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:{numbers[0]}\n"
        (self.folder / "next").write_text(text + "".join(f"#EXTINF:2,\nall{each}.ts\n" for each in numbers) + ending)
        (self.folder / "next").rename(self.folder / "live.m3u8")
        return self.folder / "live.m3u8"

    def test_a_live_playlist_is_played_once_whenever_the_standby_starts(self):
        self.record("all.m3u8", 10, "-hls_time", 2)
        playlist = self.list_segments(range(3))
        encoders = {1: self.serve("encoder", 1, "--input", playlist)}
        until("the lecture", lambda: self.frames_of(1) > 2 * FPS)
        self.list_segments(range(5), "#EXT-X-ENDLIST\n")
        encoders[2] = self.serve("encoder", 2, "--input", playlist)
        for _ in range(2):
            until("the end", lambda: all(self.status(number)["source"] == "ended" for number in (1, 2)))
            self.assertEqual(self.frames_of(2), 0, "the standby played it again")
            encoders[2].kill()
            encoders[2].wait()
            encoders[2] = self.serve("encoder", 2, "--input", playlist)

    def restart_the_standby_of_a_recording(self, name="talk.mp4"):
        """Gives the leader's number and process, once the standby is back."""
        talk = self.record(name, RECORDING_S)
        encoders = {number: self.serve("encoder", number, "--input", talk) for number in (1, 2)}
        until("half of it", lambda: self.frames() > RECORDING_S * FPS / 2 or self.status(1)["source"] == "ended")
        leader = 1 if self.status(1)["encoder"]["leads"] else 2
        encoders[3 - leader].kill()
        encoders[3 - leader].wait()
        self.serve("encoder", 3 - leader, "--input", talk)
        until("a ready standby", lambda: self.status(3 - leader)["encoder"]["ready"])
        return leader, encoders[leader]

    def frames(self):
        return sum(self.frames_of(number) for number in (1, 2))

    def test_the_end_of_a_recording_ends_the_lecture(self):
        self.restart_the_standby_of_a_recording()
        until("the end", lambda: all(self.status(number)["source"] == "ended" for number in (1, 2)))
        self.assertLess(self.frames(), (RECORDING_S + 3) * FPS)

    def test_the_end_of_a_recording_in_mpeg_ts_ends_the_lecture(self):
        self.restart_the_standby_of_a_recording("talk.ts")
        until("the end", lambda: all(self.status(number)["source"] == "ended" for number in (1, 2)))
        self.assertLess(self.frames(), (RECORDING_S + 3) * FPS)

    def test_a_takeover_goes_on_from_the_leaders_place_in_a_recording(self):
        leader, process = self.restart_the_standby_of_a_recording()
        until("it to be in step", lambda: self.status(3 - leader)["source"] in ("live", "ended"))
        before = self.frames_of(leader)
        process.kill()
        until("the end", lambda: self.status(3 - leader)["source"] == "ended")
        self.assertLess(before + self.frames_of(3 - leader), (RECORDING_S + 3) * FPS)
        self.assertTrue(self.frames_of(3 - leader) > 0 or before > (RECORDING_S - 3) * FPS)


if __name__ == "__main__":
    unittest.main()
