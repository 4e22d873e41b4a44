"""What a campus answers after one of its disks has been replaced."""

import contextlib
import socket
import threading
import unittest

from course_rig import CourseTest
from known_issue import known_issue
from pool_rig import PoolRig
from rig import free_port, until


class RelaysDiskTest(CourseTest):
    def test_a_relay_with_an_old_disk_and_no_control_does_not_reopen_a_lecture(self) -> None:
        self.serve_course()
        until("its bulletin", lambda: self.disk(1).exists() and b"algebra" in self.disk(1).read_bytes())
        old = self.disk(1).read_bytes()
        self.holdfast("lecture", "end", self.lecture)
        _, newer = self.book("botany", 0, 3600, "--title", "long " * 39, "--input", "x" * 500)
        for relay in self.relays:
            self.until_door(self.link, "ended", relay)
            self.until_door(newer, "open", relay)
        self.kill(self.controls[0])
        self.kill(self.relays[1])
        self.disk(1).write_bytes(old)
        self.serve_relay(1)
        self.assertEqual(until("an answer", lambda: self.door(self.link).replace("behind", "")), "ended")
        self.assertEqual(self.door(newer), "open")


class IngestHostsDiskTest(PoolRig):
    def from_elsewhere(self, url):
        """Gives a URL whose one call reaches the host from another address."""
        near, far = (self.enterContext(socket.socket(type=socket.SOCK_DGRAM)) for _ in range(2))
        near.bind(("127.0.0.1", port := free_port()))
        far.bind(("127.0.0.2", 0))
        far.connect(("127.0.0.1", self.presenters_port))

        def pump(source, sink):
            with contextlib.suppress(OSError):
                while True:
                    data, sender = source.recvfrom(2048)
                    source.connect(sender)
                    sink.send(data)
        for ends in ((near, far), (far, near)):
            threading.Thread(target=pump, args=ends, daemon=True).start()
        return url.replace(f":{self.presenters_port}", f":{port}")

    @known_issue("forgotten-presenter", "the second caller has the class")
    def test_the_first_presenter_keeps_the_class_though_the_host_comes_back_empty(self) -> None:
        lecture, _ = self.book("physics", 0, 3600)
        url = self.url(lecture)
        first = self.present(url)
        self.until_pair(lecture)
        files = until("its note", lambda: [each for each in self.folder.glob("*.state/ingest-1*")
                                           if each.suffix == ".places" and "127.0.0.1" in each.read_text()])
        for process in (self.ingest, first):
            self.kill(process)
        for file in files:
            file.unlink()
        self.serve_ingest()
        self.until_hosts(7)

        def call_second():
            second = self.present(self.from_elsewhere(url))
            until("its copy", lambda: second.poll() is not None or "is copied" in self.ingest.log.read_text())
            return second.poll() is None and second
        second = until("the second caller", call_second)
        first = self.present(url)
        until("one to be hung up on", lambda: (first.poll(), second.poll()) != (None, None))
        self.assertIsNone(second.poll() and first.poll(), "nobody has the class")
        self.assertIsNone(first.poll(), "the second caller has the class")


if __name__ == "__main__":
    unittest.main()
