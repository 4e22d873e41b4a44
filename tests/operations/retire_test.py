"""`host retire`, against a stand-in for a control host whose list of hosts lags behind its database."""

import http.server
import json
import threading
import unittest

from control_rig import ControlTest

HOST = {"host": "recorder-1", "state": "up", "retired": False, "site": "", "address": "", "lectures": 0, "viewers": 0}
RETIRED = HOST | {"retired": True, "handed_over": False}


class RetireTest(ControlTest):
    def test_it_waits_for_a_list_that_knows_of_the_retirement(self):
        lists = [HOST, RETIRED, RETIRED | {"handed_over": True}]

        class Control(http.server.BaseHTTPRequestHandler):
            def answer(self, body):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

            def do_POST(self):
                self.answer(RETIRED)

            def do_GET(self):
                self.answer({"hosts": [lists.pop(0)]})
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", self.apis[0]), Control))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        self.assertIn("It can be stopped now.", self.holdfast("host", "retire", "recorder-1"))
        self.assertEqual(lists, [])


if __name__ == "__main__":
    unittest.main()
