# A test of `status` failed by the time of day

**Found by** two runs of `operations.broken_way`, in which `status` stayed green though the encoders' inputs were blocked.

**Wrong guess.** We blamed a short CPU, but eight starved runs passed, and fourteen quick ones a minute later all failed.

**Cause.** The inputs were not blocked. An encoder's port is drawn from an agent's 256 by the lecture's id, and the test blocked only the first 100.

**Fix.** It blocks the input ports among the first 1,000. Its assertions are the same.
