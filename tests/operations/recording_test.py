"""Recorders on real processes: what they keep through faults, and whom they give it to."""

import contextlib
import http.client
import json
import os
import re
import resource
import signal
import time
import unittest
import urllib.error
import urllib.request
from collections import Counter

from archive_file import contents, entries
from control_rig import READER, derive, in_seconds
from pool_rig import PoolRig
from rig import HOLDFAST, PATIENCE_S, SOURCE, SecuredFleetTest, free_port, get, until


def fetch(url, headers=None, data=None):
    try:
        answer = urllib.request.urlopen(urllib.request.Request(url, data, headers or {}), timeout=PATIENCE_S)
    except urllib.error.HTTPError as error:
        answer = error
    with answer:
        return answer.status, answer.read(), answer.headers


class WithRecorders:
    def serve_recorder(self, number, *arguments):
        self.recorders[number] = self.start_recorder(number, "--dir", self.folder / f"disk-{number}", *arguments)
        until("its figures", lambda: self.figure(number, "lectures") is not None)

    def archive(self, number, lecture):
        return self.folder / f"disk-{number}" / lecture

    def figure(self, number, name):
        lines = get(self.ports[number][0], "/metrics", self.reader)[1].splitlines()
        return next((float(line.split()[-1]) for line in lines if line.startswith(f"holdfast_recorder_{name}")), None)

    def site(self, number):
        return f"http://127.0.0.1:{self.ports[number][1]}"

    def recordings(self, number, ticket):
        def ask():
            status, body, _ = fetch(f"{self.site(number)}/recordings?ticket={ticket}")
            return status != 503 and json.loads(body)
        answer = until("the recorder's answer", ask)
        return answer.get("recordings", answer.get("code"))

    def until_it_grows(self, number, lecture, entries=150):
        before = len(contents(self.archive(number, lecture)))
        until("the archive to grow", lambda: len(contents(self.archive(number, lecture))) > before + entries)

    def until_whole(self, number, lecture):
        note = self.archive(number, lecture) / "recording.json"
        until("the whole copy", lambda: note.exists() and json.loads(note.read_text())[0]["copy_state"] == 1)


class OnACampus(WithRecorders, PoolRig):
    reader = READER

    def setUp(self):
        super().setUp()
        self.ports, self.recorders = {number: (free_port(), free_port()) for number in (1, 2)}, {}
        for number in self.ports:
            self.serve_recorder(number)
        self.until_hosts(9)
        self.run_to_end("espeak-ng", "-f", "/usr/share/common-licenses/BSD", "-w", self.folder / "speech.wav")
        self.captions = set()

    def start_recorder(self, number, *arguments):
        address, listen = (f"127.0.0.1:{port}" for port in self.ports[number])
        config = () if "--config" in arguments else ("--config", self.hosts_config)
        return self.serve("recorder", *config, "--id", number, "--address", address, "--listen", listen, *arguments)

    def speak(self, lecture, size):
        return self.start("ffmpeg", "-v", "error", "-re", "-f", "lavfi", "-i", f"testsrc=size={size}:rate=30",
                          "-stream_loop", -1, "-i", self.folder / "speech.wav", "-c:v", "libx264", "-tune",
                          "zerolatency", "-g", 30, "-threads", 1, "-pix_fmt", "yuv420p", "-f", "mpegts",
                          self.url(lecture))

    def caption(self, lecture, text):
        token = {"Authorization": f"Bearer {self.api(f'/lectures/{lecture}/keys', '')['caption_token']}"}
        until("a caption", lambda: fetch(f"http://{self.place(3)}/captions", token, text.encode())[0] == 202)
        self.captions.add(text)

    def got_by_viewers(self, lecture):
        pictures = {int(event["checksum"], 16) for event in self.displayed(lecture)}
        sound = {(event["report"], int(event["checksum"], 16))
                 for event in self.events(self.folder / lecture / "records", "--event", "played")}
        self.assertGreater(min(len(pictures), len(sound)), 200)
        return pictures | sound | self.captions

    def cut_power(self, number, lecture):
        """What was written last is lost, and an entry is torn."""
        self.kill(self.recorders[number])
        newest = max(self.archive(number, lecture).glob("*.hfa"), key=lambda path: path.stat().st_size)
        os.truncate(newest, newest.stat().st_size - 3001)

    def test_each_recorder_ends_with_all_that_viewers_got_though_recorders_a_relay_and_the_leader_die(self):
        lecture, ticket = self.book("physics", 0, 3600, "--record")
        unrecorded, other_ticket = self.book("law", 0, 3600, "--input", "test")
        until("two recorders", lambda: all(self.figure(number, "lectures") == 1 for number in self.ports))
        presenter = self.speak(lecture, "320x180")
        leader, _ = self.until_pair(lecture)
        self.watch(lecture, ticket)
        self.caption(lecture, "Good morning.")
        self.assertEqual(json.loads(get(self.viewer_port[2], f"/recorders?ticket={ticket}")[1]),
                         {"recording": True, "recorders": [self.site(1), self.site(2)]})
        self.assertFalse(json.loads(get(self.viewer_port[2], f"/recorders?ticket={other_ticket}")[1])["recording"])
        brief = self.holdfast("ticket", "--bare", "--lecture", lecture, "--from", in_seconds(-3600), "--valid", "1m",
                              code=1).split()[0]
        self.assertEqual(self.door(brief), "expired")
        [recording] = until("a copy", lambda: self.recordings(1, brief))
        self.assertNotEqual(self.door(recording["url"].split("/")[3]), "open")
        self.assertIn("being recorded", self.holdfast("recording", "delete", lecture, code=1))

        self.cut_power(1, lecture)
        self.kill(self.relays[1])
        self.caption(lecture, "F = m·a")
        self.kill_encoder(lecture, leader)
        self.until_it_grows(2, lecture)
        self.serve_recorder(1)
        self.serve_relay(1)
        until("the first to be fed", lambda: self.figure(1, "lectures") == 1)
        self.until_it_grows(2, lecture)
        self.cut_power(2, lecture)
        presenter.terminate()
        presenter.wait()
        until("the end of the call", lambda: self.api(f"/lectures/{lecture}")["state"] == "open")

        def shared_keys():
            confirmed = self.events(self.folder / lecture / "records", "--event", "confirmed")
            return {event["frame"] for event in confirmed if event["frame_kind"] == "shared_key"}
        of_the_first_size = shared_keys()  # none, if the class came late
        self.speak(lecture, "480x270")
        until("a key of the new size", lambda: shared_keys() - of_the_first_size)
        self.caption(lecture, "That is all.")
        self.until_it_grows(1, lecture)
        self.holdfast("lecture", "end", lecture)
        self.serve_recorder(2)

        until("equal archives", lambda: contents(self.archive(1, lecture)) == contents(self.archive(2, lecture)))
        for number in self.ports:
            self.until_whole(number, lecture)
            self.assertEqual(self.got_by_viewers(lecture) - contents(self.archive(number, lecture)), set())
            self.assertFalse(self.archive(number, unrecorded).exists())
        until("equal copies", lambda: len({self.recordings(each, ticket)[0]["seconds"] for each in self.ports}) == 1)
        self.check_serving(lecture, ticket, other_ticket)
        self.check_a_wrong_keep_days(lecture, ticket)
        self.check_revoking_with_no_control(ticket)
        self.check_deleting(lecture, ticket)

    def decode(self, folder):
        """Counts each codec's frames. FFmpeg would read only a playlist's first header, so each size is a file."""
        frames, file = Counter(), self.folder / "part.mp4"
        for part in fetch(folder + "index.m3u8")[1].decode().split("#EXT-X-MAP")[1:]:
            file.write_bytes(b"".join(fetch(folder + name)[1] for name in re.findall(r"[\w-]+\.m(?:p4|4s)", part)))
            output = self.run_to_end("ffprobe", "-v", "error", "-count_frames", "-show_streams", "-of", "json", file)
            self.assertEqual(output.rpartition("}")[2].strip(), "")
            frames.update({each["codec_name"]: int(each["nb_read_frames"]) for each in json.loads(output)["streams"]})
        return frames

    def check_serving(self, lecture, ticket, other_ticket):
        [recording] = self.recordings(2, ticket)
        folder = self.site(2) + recording["url"]
        frames = self.decode(folder)
        shown = len({event["checksum"] for event in self.displayed(lecture)})
        print(f"{shown} pictures were shown, and the copy of {recording['seconds']} s has {frames}")
        self.assertGreater(frames["h264"], 0.8 * shown)  # it leaves out a picture that has not changed
        self.assertAlmostEqual(frames["aac"] * 1024 / 48_000, recording["seconds"], delta=0.5)
        _, text, headers = fetch(folder + "captions.vtt")
        self.assertEqual([line for line in self.captions if line not in text.decode()], [])
        self.assertEqual(headers["Access-Control-Allow-Origin"], "*")
        self.assertEqual(fetch(folder + "captions.vtt", {"If-None-Match": headers["ETag"]})[0], 304)
        for name in ("../recording.json", "..%2Frecording.json", "caught-up"):
            self.assertEqual(fetch(folder + name)[0], 404)
        self.assertEqual(get(self.ports[2][0], f"/archives/summary?lecture={lecture}", READER)[0], 403)

        _, next_ticket = self.book("physics", 60, 3600, "--input", "test")
        self.until_door(next_ticket, "open", relay=2)
        own_pass = recording["url"].split("/")[3]
        for wrong in (other_ticket, next_ticket, self.join(2, f"ticket={next_ticket}")[1]["ticket"]):
            self.assertEqual(self.recordings(2, wrong), [])
            self.assertEqual(fetch(folder.replace(own_pass, wrong) + "index.m3u8")[0], 403)
        self.assertEqual(self.recordings(2, ""), "missing")
        course_link = self.holdfast("ticket", "--bare", "--stream", "physics").strip()
        [recording] = self.recordings(2, course_link)
        self.holdfast("revoke", "--link", course_link)
        until("the revocation", lambda: self.recordings(2, course_link) == "revoked")
        self.assertEqual(fetch(self.site(2) + recording["url"] + "index.m3u8")[0], 403)
        self.assertEqual(fetch(folder + "index.m3u8")[0], 200)

    def check_a_wrong_keep_days(self, lecture, ticket):
        """To one recorder the recording seems too old for a while."""
        whole = contents(self.archive(2, lecture))
        self.kill(self.recorders[1])
        self.serve_recorder(1, "--keep-days", 1e-6)
        until("its deletion", lambda: os.listdir(self.archive(1, lecture)) == ["recording.json"])
        time.sleep(2.5)  # the other has then heard of it
        self.assertEqual(len(contents(self.archive(2, lecture))), len(whole))
        self.kill(self.recorders[1])
        self.serve_recorder(1)
        until("its return", lambda: contents(self.archive(1, lecture)) == whole and self.recordings(1, ticket))

    def check_revoking_with_no_control(self, ticket):
        """One link is revoked while the recorder is down, and one after it is back. Only the relays can tell it."""
        early, late = (self.holdfast("ticket", "--bare", "--stream", "physics", "--for", name).strip()
                       for name in ("early", "late"))
        cut_off = self.folder / "cut-off.toml"
        cut_off.write_text(self.hosts_config.read_text().replace(f":{self.apis[0]}", f":{free_port()}"))
        self.kill(self.recorders[2])
        self.api("/revocations", {"students": ["early"]})
        for relay in self.relays:
            until("the relay's refusal", lambda: self.door(early, relay) == "revoked")
        self.serve_recorder(2, "--config", cut_off)  # with an empty state folder, it knows of no relay
        time.sleep(2.5)  # it has then given up waiting for them
        self.assertEqual(fetch(f"{self.site(2)}/recordings?ticket={early}")[0], 503)
        self.kill(self.recorders[2])
        self.serve_recorder(2, "--config", cut_off, "--state-dir", f"{self.hosts_config}.state")
        self.assertEqual(self.recordings(2, early), "revoked")
        [recording] = self.recordings(2, late)
        self.api("/revocations", {"students": ["late"]})
        until("the revocation", lambda: self.recordings(2, late) == "revoked")
        self.assertEqual(fetch(self.site(2) + recording["url"] + "index.m3u8")[0], 403)
        self.assertEqual(len(self.recordings(2, ticket)), 1)

    def check_deleting(self, lecture, ticket):
        self.assertRegex(self.holdfast("recording", "list"), f"^{lecture} .* recorder-1,recorder-2  physics *\n$")
        self.kill(self.recorders[2])
        self.assertIn("recorder-2 did not answer", self.holdfast("recording", "delete", lecture, code=1))
        self.serve_recorder(2)
        for number in self.ports:
            until("the deletion", lambda: os.listdir(self.archive(number, lecture)) == ["recording.json"])
            self.assertEqual(self.recordings(number, ticket), [])
        self.assertEqual(self.holdfast("recording", "list"), "There is no recording.\n")


class WithOneRecorder(WithRecorders):
    def holdfast(self, *arguments, **options):
        output = super().holdfast(*arguments, **options)
        if arguments[0] == "init":
            self.ports, self.recorders = {1: (free_port(), free_port())}, {}
            address, listen = (f"127.0.0.1:{port}" for port in self.ports[1])
            with self.config.open("a") as config:
                config.write(f'[recorders.1]\naddress = "{address}"\nlisten = "{listen}"\negress_mbps = 8\n')
            self.reader = {"Authorization": f"Bearer {self.setting('fleet', 'admin_token')}"}
            self.variables |= {"HOLDFAST_ENCODER_INPUT": "lavfi:testsrc=s=320x180", "HOLDFAST_RELAY_EGRESS_MBPS": "500"}
        return output

    def start_recorder(self, number, *arguments):
        return self.start(HOLDFAST, "recorder", "--id", number, *arguments, env=self.environment())

    def until_recording(self, ticket):
        return until("a recording", lambda: self.recordings(1, ticket))[0]


class WithNoControl(WithOneRecorder, SecuredFleetTest):
    def test_a_hall_records_each_class_apart_through_a_full_disk_and_forgets_them_in_time(self):
        self.assertIn('"egress_mbps":492', self.relays[0].log.read_text())
        self.serve_recorder(1)
        self.assertEqual(json.loads(get(self.relays[0].ports["viewer_port"], "/recorders")[1]),
                         {"recording": True, "recorders": [self.site(1)]})
        for name in re.findall(r"holdfast_recorder_(\w+)", (SOURCE / "packaging/alerts.yml").read_text()):
            self.assertIsNotNone(self.figure(1, name), name)
        lecture = self.until_recording(self.ticket())["lecture"]
        brief_link = self.ticket("--valid", "1s")

        recorder = self.recorders[1]
        filled_at = max(captured for _, captured, _ in entries(self.archive(1, lecture)))
        resource.prlimit(recorder.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        until("the alert", lambda: self.figure(1, "failing") == 1)
        self.watch()
        resource.prlimit(recorder.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
        until("its end", lambda: self.figure(1, "failing") == 0)
        self.assertEqual(self.figure(1, "dropped_entries_total"), 0)

        draft = self.archive(1, lecture) / "recording.json.new"

        # The note is also written at each turn of the minute, and it is the new copy's write that is to hang.
        def is_early_in_a_stored_minute():
            stored = json.loads(draft.with_suffix("").read_text())[0]["until"]
            return 0 <= time.time() - stored // 60 * 60 < 40
        until("the note of this minute", is_early_in_a_stored_minute)
        os.mkfifo(draft)  # so its next write hangs, as on a slow disk
        os.kill(next(json.loads(line)["pid"] for line in recorder.log.read_text().splitlines() if "copy begun" in line),
                signal.SIGKILL)
        until("a new copy", lambda: self.until_recording(brief_link)["url"].endswith("/2/"))
        proof = {"X-Holdfast-Command": derive(self.setting("fleet", "secret"), "archives")}
        twin = self.enterContext(contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.ports[1][0])))
        twin.request("GET", f"/archives/summary?lecture={lecture}", headers=self.reader | proof)
        self.until_it_grows(1, lecture, 10)
        self.assertEqual(self.figure(1, "lectures"), 1)
        with draft.open("rb+", buffering=0):
            draft.unlink()
            self.assertEqual(twin.getresponse().status, 200)
        self.holdfast("lecture", "end")
        self.until_whole(1, lecture)
        references = {int.from_bytes(body[8:16], "little")
                      for _, captured, body in entries(self.archive(1, lecture)) if captured > filled_at}
        self.assertGreater(len(references), 5)
        self.assertEqual(references - contents(self.archive(1, lecture)), set())

        (self.archive(1, lecture) / "copy-2/large.m4s").write_bytes(bytes(1_000_000))
        began = time.monotonic()
        self.assertEqual(len(fetch(self.site(1) + self.until_recording(brief_link)["url"] + "large.m4s")[1]), 1_000_000)
        self.assertGreater(time.monotonic() - began, 0.85)

        (self.archive(1, lecture) / "copy-2/unreadable.m4s/x").mkdir(parents=True)
        with self.assertRaises(http.client.IncompleteRead):
            fetch(self.site(1) + self.until_recording(brief_link)["url"] + "unreadable.m4s")
        until("a new copy", lambda: not self.until_recording(brief_link)["url"].endswith("/2/"))

        next_link = self.ticket()
        self.holdfast("lecture", "start")
        next_lecture = self.until_recording(next_link)["lecture"]
        self.assertEqual([[each["lecture"] for each in self.recordings(1, link)] for link in (brief_link, next_link)],
                         [[lecture], [next_lecture]])
        self.assertNotEqual(lecture, next_lecture)

        [line] = re.findall(r"revoked = \[.*\]", self.holdfast("revoke", "--link", next_link, code=1))
        self.config.write_text(self.config.read_text().replace("[access]\n", f"[access]\n{line}\n"))
        recorder.send_signal(signal.SIGHUP)
        until("the revocation", lambda: self.recordings(1, next_link) == "revoked")

        recorder.terminate()
        self.assertEqual(recorder.wait(), 0)
        self.serve_recorder(1, "--keep-days", 1e-5)
        until("the deletion", lambda: os.listdir(self.archive(1, lecture)) == ["recording.json"])
        self.until_it_grows(1, next_lecture, 30)
        self.assertRegex(self.holdfast("recording", "list"), f"^{next_lecture}  recording .*\n$")


if __name__ == "__main__":
    unittest.main()
