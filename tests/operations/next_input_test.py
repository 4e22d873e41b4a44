"""A campus lecture's file has played out, and its `input` is changed to the next."""

import signal
import threading
import time
import unittest

from control_rig import in_seconds
from pool_rig import PoolRig
from rig import until


class NextInputTest(PoolRig):
    def change_with_one_agent_late(self, late):
        talks = [self.folder / f"talk-{seconds}.mp4" for seconds in (4, 60)]
        for talk in talks:
            self.run_to_end("ffmpeg", "-f", "lavfi", "-i", f"testsrc=s=160x90:d={talk.stem[5:]}", "-preset",
                            "ultrafast", "-pix_fmt", "yuv420p", talk)
        fields = {"stream": "law", "from": in_seconds(0), "until": in_seconds(3600), "input": str(talks[0])}
        lecture = self.api("/lectures", fields)["lecture"]
        for state in ("live", "open"):
            until(state, lambda: self.api(f"/lectures/{lecture}")["state"] == state)
        time.sleep(2)
        [agent] = [self.agents[number] for number, state in self.states(lecture).items()
                   if (state == "leads") == (late == "leader")]
        agent.send_signal(signal.SIGSTOP)
        threading.Timer(2, agent.send_signal, [signal.SIGCONT]).start()
        self.api("/lectures", fields | {"input": str(talks[1])})
        self.until_pair(lecture)

    def test_the_next_file_is_played_though_the_leaders_agent_is_late(self):
        self.change_with_one_agent_late("leader")

    def test_the_next_file_is_played_though_the_standbys_agent_is_late(self):
        self.change_with_one_agent_late("standby")


if __name__ == "__main__":
    unittest.main()
