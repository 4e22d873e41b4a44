"""What a captioner is told, and which relays get its lines, while servers fail."""

import http.client
import json
import re
import select
import signal
import subprocess
import time
import unittest

from rig import HOLDFAST, PATIENCE_S, ProcessTest, free_port, get, until


class CaptionsTest(ProcessTest):
    def setUp(self):
        super().setUp()
        self.encoder = self.serve("encoder")
        self.relays = [self.relay(number, self.encoder) for number in (1, 2)]
        until("the relays to know each other",
              lambda: len(json.loads(get(self.relays[0].viewer_port, "/join")[1])["contacts"]) == 2)

    def serve(self, role, *arguments, port=0):
        server = self.start(HOLDFAST, role, "--listen", f"127.0.0.1:{port}", "--admin-listen", "127.0.0.1:0",
                            *arguments)
        vars(server).update(json.loads(server.stdout.readline()))
        return server

    def relay(self, number, encoder, port=None):
        return self.serve("relay", "--id", number, "--encoder", f"127.0.0.1:{encoder.fleet_port}",
                          port=port or free_port())

    def lines_at(self, relay):
        return int(re.search(r"\nholdfast_relay_caption_lines_total\S* (\d+)", get(relay.admin_port, "/metrics")[1])[1])

    def send(self, relay, text, query="", headers=None):
        connection = http.client.HTTPConnection("127.0.0.1", relay.viewer_port, timeout=PATIENCE_S)
        self.addCleanup(connection.close)
        connection.request("POST", "/captions" + query, text, headers or {})
        return connection

    def post(self, relay, text, query=""):
        response = self.send(relay, text, query, {"Idempotency-Key": "key"}).getresponse()
        return response.status, json.load(response).get("id")

    def test_a_plain_post_is_answered_only_once_it_would_outlive_its_relay(self):
        self.encoder.send_signal(signal.SIGSTOP)
        call = self.send(self.relays[0], "hello")
        self.assertFalse(select.select([call.sock], [], [], 0.5)[0], "it was answered with no encoder")
        self.encoder.send_signal(signal.SIGCONT)
        self.assertEqual(call.getresponse().status, 202)
        self.relays[0].kill()
        until("the line at the other relay", lambda: self.lines_at(self.relays[1]) == 1)

    def test_a_repeat_that_would_be_out_of_order_is_refused(self):
        cut_off = self.serve("relay", "--id", 3, "--encoder", f"127.0.0.1:{free_port()}")
        first = self.post(cut_off, "one\nand more")[1]
        until("the next line", lambda: self.post(self.relays[0], "two", f"?after={first}")[0] == 200)
        time.sleep(5)  # viewers have now shown it
        status = until("a verdict", lambda: {self.post(self.relays[0], "one\nand more")[0]} - {202})
        self.assertEqual(status, {409})
        self.assertEqual(self.lines_at(self.relays[0]), 1)

    def test_the_command_captions_both_sides_of_a_split(self):
        url = f"http://127.0.0.1:{self.relays[0].viewer_port}"
        with subprocess.Popen([HOLDFAST, "caption", "--url", url], stdin=subprocess.PIPE, bufsize=0) as command:
            command.stdin.write(b"before\n")
            until("the first line", lambda: self.lines_at(self.relays[1]) == 1)
            self.relays[1].kill()
            self.relays[1].wait()
            apart = self.relay(2, self.serve("encoder"), self.relays[1].viewer_port)
            command.stdin.write(b"during\nthe split\n")
            until("the lines on the other side", lambda: self.lines_at(apart) >= 2)
        self.assertEqual(command.returncode, 0)


if __name__ == "__main__":
    unittest.main()
