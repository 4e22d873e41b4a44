"""`holdfast caption`, against a stand-in for a relay that is out of reach while one lecture follows another."""

import http.server
import json
import subprocess
import threading
import time
import unittest
import urllib.parse

from rig import HOLDFAST, PATIENCE_S

FIRST, SECOND = "00000000000000a1", "00000000000000a2"


class CaptionerTest(unittest.TestCase):
    def test_lines_that_have_waited_reach_no_later_lecture(self):
        tries, shown = [], []

        class Relay(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                text = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                named = urllib.parse.parse_qs(urllib.parse.urlsplit(self.path).query).get("lecture")
                status, body = 200, {"lecture": SECOND if text else FIRST, "contacts": []}
                if text:
                    tries.append(time.monotonic())
                    status = 503 if tries[-1] - tries[0] < 4.5 else 200 if named == [SECOND] else 409
                if text and status == 200:
                    shown.append(text)
                self.send_response(status)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", 0), Relay))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        done = subprocess.run([HOLDFAST, "caption", "--config", "/dev/null", "--url",
                               f"http://127.0.0.1:{server.server_port}"], input="one\ntwo\n", capture_output=True,
                              text=True, timeout=PATIENCE_S)
        self.assertEqual(shown, [])
        self.assertRegex(done.stderr, "(?s)line 1: .*line 2: ")


if __name__ == "__main__":
    unittest.main()
