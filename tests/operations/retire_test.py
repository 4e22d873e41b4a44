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
        self.assertIn("It can be stopped now.", self.retire([HOST, RETIRED, RETIRED | {"handed_over": True}]))

    def test_a_list_of_release_060_is_no_word_of_a_handover(self):
        self.retire([HOST | {"retired": True}, RETIRED | {"handed_over": True}])

    def test_a_recorder_that_is_down_may_have_the_only_copy_whatever_it_last_said(self):
        self.assertIn("Keep its disk.", self.retire([RETIRED | {"state": "lost", "handed_over": True}], code=1))

    def retire(self, lists, code=0):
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
        said = self.holdfast("host", "retire", "recorder-1", code=code)
        self.assertEqual(lists, [])
        return said


if __name__ == "__main__":
    unittest.main()
