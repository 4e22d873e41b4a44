"""A room's one call goes to each of its lectures for its hours, and nothing of one reaches another."""

import contextlib
import os
import select
import signal
import socket
import socketserver
import threading
import time
import unittest

from archive_file import FRAME, entries
from page_call import PageCall
from rig import until
from room_rig import HIGH_HZ, LOW_HZ, RoomRig, RtmpOutput, SrtOutput, at

BEFORE_S, AFTER_S = 40, 200


def on_time(_made):
    return 0


def outputs_of(keys, **options):
    return [SrtOutput(keys[each][0], **options) for each in ("presenter_urls", "backup_urls")]


class ChangeTest(RoomRig):
    def begin(self, *rooms, key_s=2, is_lost=lambda _made: False):
        """Each is its outputs, and how late it sends. Gives their lectures, once the early ones are recorded."""
        clips = self.make_clips(len(rooms), BEFORE_S, AFTER_S, key_s)
        clips = [[each for each in clip if not is_lost(each[0])] for clip in clips]
        self.hour = int(time.time()) + BEFORE_S + 2
        turns = [self.book_turn(f"Hall {number}", number, self.hour) for number in range(len(rooms))]
        self.send(self.hour, [(clip, *room) for clip, room in zip(clips, rooms)])
        for early, _ in turns:
            self.until_pictures(early)
        return turns

    def until_pictures(self, lecture):
        until("its pictures", lambda: sum(kind == FRAME for kind, _, _ in entries(self.archive(1, lecture))) > 20)

    def sleep_until(self, from_the_hour):
        time.sleep(max(self.hour + from_the_hour - time.time(), 0))

    def assert_nothing_crossed(self, turns):
        for number, lectures in enumerate(turns):
            self.until_pictures(lectures[1])
            early, late = (self.got(each, BEFORE_S) for each in lectures)
            print(f"room {number}: pictures until {max(early.pictures):.1f} s, and from {min(late.pictures):.1f} s")
            self.assertEqual((early.rooms, late.rooms), ({number}, {number}))
            self.assertLess(max(early.pictures), 0)
            self.assertGreaterEqual(min(late.pictures), 0)
            self.assertEqual((early.tones, late.tones), ({LOW_HZ}, {HIGH_HZ}))


class RoomsTest(ChangeTest):
    def test_lectures_change_with_no_new_call_while_control_and_an_ingest_host_are_dead(self):
        both = outputs_of(self.add_room("Hall 0"))
        rtmp = [url for url in self.add_room("Hall 1")["presenter_urls"] if url.startswith("rtmp:")][0]
        spared = next(number for number, ports in self.ingest_ports.items() if f":{ports[1]}/" in rtmp)
        turns = self.begin((both, on_time), ([RtmpOutput(rtmp)], on_time), key_s=8)
        tokens = [self.api(f"/lectures/{each}/keys", "")["caption_token"] for each in turns[0]]
        self.kill(self.control)
        self.sleep_until(-1)
        self.kill(self.ingests[3 - spared])
        self.sleep_until(4)
        self.assertEqual(self.caption(tokens[0], "Of the late class."), 409)
        self.assert_nothing_crossed(turns)
        until("a caption", lambda: self.caption(tokens[1], "Of the late class.") == 202)
        self.assertEqual([each.calls for each in both], [1, 1])

    def test_nothing_crosses_from_a_sender_that_is_late(self):
        def queue(made):
            return min(max(made + 34, 0) * 0.8, 20)
        self.assert_nothing_crossed(self.begin(
            (outputs_of(self.add_room("Hall 0"), latency_ms=4000), on_time),
            (outputs_of(self.add_room("Hall 1"))[:1], queue),
            (outputs_of(self.add_room("Hall 2", delay_s=8))[:1], lambda _: 8),
            (outputs_of(self.add_room("Hall 3"))[:1], lambda _: 2.2)))

    def test_nor_does_it_in_a_new_call_after_its_ingest_hosts_restart_or_at_another_host(self):
        def queue(made):
            return min(max(made + 34, 0) * 0.8, 14)
        first, backup = outputs_of(self.add_room("Hall 1"))
        self.addCleanup(first.close)
        turns = self.begin((outputs_of(self.add_room("Hall 0")), queue), (in_use := [first], queue))
        self.sleep_until(-5)
        in_use[0] = backup
        self.kill(self.ingests[1])
        self.serve_ingest(1)
        self.assert_nothing_crossed(turns)

    def test_no_part_of_an_old_picture_crosses_where_its_successor_was_lost(self):
        self.assert_nothing_crossed(self.begin((outputs_of(self.add_room("Hall 0"))[:1], on_time), key_s=16,
                                               is_lost=lambda made: -2 < made < -0.7))

    def test_a_lecture_that_is_booked_after_its_start_gets_nothing_from_before_the_booking(self):
        slow = outputs_of(self.add_room("Hall 0"), latency_ms=6000)
        [(early, late)] = self.begin((slow, on_time))
        self.api(f"/lectures/{late}/remove", "")
        self.api(f"/lectures/{early}/end", "")
        booked_at = time.time()
        late = self.api("/lectures", {"stream": "law", "room": "Hall 0", "from": at(int(booked_at) - 60),
                                      "until": at(self.hour + 600), "record": True})["lecture"]
        self.until_pictures(late)
        self.assertGreaterEqual(min(self.got(late, BEFORE_S).pictures), booked_at - self.hour)

    def test_a_new_key_hangs_up_on_the_old_one_and_the_fleet_page_shows_it(self):
        def row():
            return next((each for each in self.api("/status")["rooms"] if each["name"] == "Main Hall"), {})
        self.assertIn("no such room", self.holdfast("room", "keys", "Main Hall", code=1))
        old = SrtOutput(self.holdfast("room", "add", "Main Hall").split()[1])
        self.send(time.time(), [(self.make_clips(1, 0, AFTER_S)[0], outputs := [old], on_time)])
        until("its picture and sound", lambda: row().get("state") == "good")
        self.assertIn("picture, sound", self.holdfast("room", "list"))

        lecture, _ = self.book("law", 600, 1200, "--room", "main-hall")
        self.assertIn("is booked there", self.holdfast("room", "remove", "Main Hall", code=1))
        new = SrtOutput(self.holdfast("room", "rekey", "Main Hall").split()[1])
        until("its warning", lambda: (row()["state"], row()["level"]) == ("no call", "warning"))
        self.assertIn("Main Hall (no call)", self.holdfast("status", "--wait", 60))
        outputs.append(new)
        until("the new call", lambda: row()["state"] == "good")
        self.assertEqual((old.calls, old.is_up, new.is_up), (1, False, True))

        self.kill(self.ingests[1])
        self.assertIn("ingest-1 has not heard", self.holdfast("room", "rekey", "Main Hall", code=1))
        self.serve_ingest(1)
        self.holdfast("lecture", "remove", lecture)
        self.holdfast("room", "remove", "Main Hall")
        until("its row to go", lambda: not row())

    def test_a_lectures_own_key_goes_before_its_room_which_is_back_afterwards(self):
        room = outputs_of(self.add_room("Hall 0"))
        clips = self.make_clips(2, 0, AFTER_S)
        start = int(time.time())
        lecture = self.api("/lectures", {"stream": "law", "room": "Hall 0", "from": at(start - 60), "record": True,
                                         "until": at(start + 600)})["lecture"]
        self.send(start, [(clips[0], room, on_time), (clips[1], guests := [], on_time)])
        self.until_pictures(lecture)
        guests.append(SrtOutput(self.api(f"/lectures/{lecture}/keys", "")["presenter_urls"][0]))
        until("the guest", lambda: 1 in self.got(lecture, 0).rooms)
        guests.pop().close()
        left_at = time.time() - start
        until("the room", lambda: max(self.got(lecture, 0).pictures, default=0) > left_at + 2)
        self.assertEqual([each.calls for each in room], [1, 1])

    def test_no_new_encoder_shows_the_room_after_a_presenter_has_paused_and_left(self):
        room, start = outputs_of(self.add_room("Hall 0")), int(time.time())
        lecture = self.api("/lectures", {"stream": "law", "room": "Hall 0", "from": at(start - 60), "record": True,
                                         "until": at(start + 600)})["lecture"]
        key = self.api(f"/lectures/{lecture}/keys", "")["presenter_key"]
        self.send(start, [(self.make_clips(1, 0, AFTER_S, key_s=1)[0], room, on_time)])
        self.until_pictures(lecture)

        def calls():
            return sum(log.read_text().count("is connected") for _, log in self.logs)

        def present_and_leave(number, is_paused):
            with PageCall(self.ingest_ports[1][0], lecture, key, number, is_paused):
                until("the presenter", lambda: number in self.got(lecture, 0).rooms)
                time.sleep(3)  # for the word to go round
            return time.time() - start

        def assert_room_waits_for_the_presenter(number, replace_encoders):
            left_at = present_and_leave(number, is_paused=True)
            before = calls()
            replace_encoders()
            until("the room's new calls", lambda: calls() >= before + 4)
            time.sleep(4)  # for its keys
            back_at = present_and_leave(number + 1, is_paused=False)
            until("the room", lambda: max(self.got(lecture, 0).pictures, default=0) > back_at)
            self.assertEqual([each for each in self.got(lecture, 0).pictures if left_at < each < back_at - 3], [])

        def move_both():
            bulletin = self.folder / "hosts.toml.state/relay-1.bulletin"
            until("control to have the pause", lambda: '"pause_turns":1' in bulletin.read_text())
            for number in (1, 2):
                self.serve_agent(number + 2)
                self.kill_host(self.agents[number])

        def restart_both():
            for pid in self.processes(lecture):
                os.kill(pid, signal.SIGKILL)
        assert_room_waits_for_the_presenter(1, move_both)
        self.kill(self.control)
        assert_room_waits_for_the_presenter(3, restart_both)


class SlowReportsTest(ChangeTest):
    """Most hosts are relays, whose reports take so long to reach control. Its time for the campus lags as much."""

    DELAY_S = 0.7

    def slow_way(self):
        control = ("127.0.0.1", self.apis[0])

        class Way(socketserver.BaseRequestHandler):
            def handle(self):
                with contextlib.suppress(OSError), socket.create_connection(control) as onward:
                    other = {self.request: onward, onward: self.request}
                    while True:
                        side = select.select(other, [], [])[0][0]
                        if not (data := side.recv(1 << 20)):
                            return
                        time.sleep(SlowReportsTest.DELAY_S * data.startswith(b"POST /reports"))
                        other[side].sendall(data)
        way = self.enterContext(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Way))
        way.daemon_threads = True
        threading.Thread(target=way.serve_forever, daemon=True).start()
        self.addCleanup(way.shutdown)
        return f"127.0.0.1:{way.server_address[1]}"

    def serve_relay(self, number):
        config = self.folder / f"relay-{number}.toml"
        config.write_text(self.hosts_config.read_text().replace(f"'127.0.0.1:{self.apis[0]}'", f"'{self.slow_way()}'"))
        return self.serve("relay", "--config", config, "--id", number, "--listen", "127.0.0.1:0")

    def test_the_last_class_gets_nothing_of_the_next(self):
        for number in range(4, 8):
            self.serve_relay(number)
        self.assert_nothing_crossed(self.begin((outputs_of(self.add_room("Hall 0")), on_time)))


if __name__ == "__main__":
    unittest.main()
