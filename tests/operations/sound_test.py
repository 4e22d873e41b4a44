"""What the operator is told of a real input's sound."""

import json
import re
import unittest

from rig import HOLDFAST, ProcessTest, get, until

PICTURE = "lavfi:color=size=64x64"


class SoundTest(ProcessTest):
    def serve(self, *arguments):
        encoder = self.start(HOLDFAST, "encoder", "--listen", "127.0.0.1:0", "--admin-listen", "127.0.0.1:0",
                             "--input", PICTURE, *arguments)
        return json.loads(encoder.stdout.readline())["admin_port"]

    def sound(self, port):
        lines = re.findall(r"^holdfast_sound_(\w+) (.*)", get(port, "/metrics")[1], re.M)
        return {name: float(value) for name, value in lines}

    def source(self, port):
        finding = json.loads(get(port, "/status")[1])["findings"][0]
        return f"{finding['level']}: {finding['text']}"

    def test_a_tone_silence_and_no_track(self):
        tone, silence, none = (self.serve(*arguments) for arguments in (
            ("--audio-input", "lavfi:sine"), ("--audio-input", "lavfi:anullsrc"), ()))
        until("the missing track", lambda: self.sound(none)["absent"])
        self.assertRegex(self.source(none), "^warning: .*no sound track")
        until("the silence", lambda: self.sound(silence)["silent"])
        self.assertRegex(self.source(silence), "^warning: .*sound is silent")
        self.assertGreater(self.sound(silence)["packets_total"], 0)
        heard = self.sound(tone)
        self.assertEqual((heard["silent"], heard["absent"]), (0, 0))
        # FFmpeg's tone has an amplitude of 1/8.
        self.assertAlmostEqual(heard["level_dbfs"], -21, delta=4)
        self.assertNotIn("sound", self.source(tone))


if __name__ == "__main__":
    unittest.main()
