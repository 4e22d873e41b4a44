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

    def test_so_may_one_that_had_a_lecture_and_leaves_the_list_at_once(self):
        self.stand_in(lambda: {"hosts": []}, lambda: RETIRED | {"state": "lost", "lectures": 1})
        self.assertIn("Keep its disk.", self.holdfast("host", "retire", "recorder-1", code=1))

    def test_a_successor_that_has_fetched_a_part_does_not_hide_the_damage(self):
        note = {"lecture": "1d7c305300000001", "stream": "law", "ended": True, "digest": 1, "bytes": 100}
        notes = [note | {"bytes": 800, "sound_digest": 2, "sound_bytes": 900}, note]
        hosts = [{"host": f"recorder-{n}", "address": f"127.0.0.1:{self.apis[0]}"} for n in (1, 2)]
        self.stand_in(lambda: {"hosts": hosts}, lambda: [notes.pop(0)])
        self.assertEqual(self.holdfast("recording", "list").split()[1], "damaged")

    def test_a_deletion_that_a_recorder_took_and_did_not_answer_is_not_called_undone(self):
        hosts = [{"host": "recorder-1", "address": f"127.0.0.1:{self.apis[0]}"}]
        self.stand_in(lambda: {"hosts": hosts}, lambda: None)
        said = self.holdfast("recording", "delete", "1d7c305300000001", code=1)
        self.assertIn("No recorder has confirmed the deletion.", said)

    def test_a_recording_is_not_ready_while_either_recorder_still_codes_it(self):
        note = {"lecture": "1d7c305300000001", "stream": "law", "ended": True, "digest": 1, "bytes": 100}
        notes = [note | {"copy_state": state} for state in (1, 0, 0, 1)]
        hosts = [{"host": f"recorder-{n}", "address": f"127.0.0.1:{self.apis[0]}"} for n in (1, 2)]
        self.stand_in(lambda: {"hosts": hosts}, lambda: [notes.pop(0)])
        self.assertEqual([self.holdfast("recording", "list").split()[1] for _ in range(2)], ["coding", "coding"])

    def retire(self, lists, code=0):
        self.stand_in(lambda: {"hosts": [lists.pop(0)]}, lambda: RETIRED)
        said = self.holdfast("host", "retire", "recorder-1", code=code)
        self.assertEqual(lists, [])
        return said

    def stand_in(self, get, post):
        class Control(http.server.BaseHTTPRequestHandler):
            def answer(self, body):
                self.send_response(200)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

            def do_POST(self):
                if (body := post()) is not None:
                    self.answer(body)

            def do_GET(self):
                self.answer(get())
        server = self.enterContext(http.server.HTTPServer(("127.0.0.1", self.apis[0]), Control))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)


if __name__ == "__main__":
    unittest.main()
