#!/usr/bin/python3 -IS
"""Runs a test, and then prints the CPU time of all its processes. Usage: run_test.py COMMAND...

TEST_PRIORITY may be `low`, or `idle`, which is lower still.
"""

import ctypes
import os
import signal
import sys

PR_SET_CHILD_SUBREAPER = 36


def main(command: list[str]) -> int:
    # A browser leaves its renderers as orphans, whose time would go uncounted.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    if priority := os.environ.get("TEST_PRIORITY"):
        os.nice(19 if priority == "idle" else 10)
    if priority == "idle":
        os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    if (test := os.fork()) == 0:
        # Python ignores these, and the test would inherit that.
        for number in (signal.SIGPIPE, signal.SIGXFSZ):
            signal.signal(number, signal.SIG_DFL)
        os.execvp(command[0], command)
    while (ended := os.wait())[0] != test:
        pass
    code = os.waitstatus_to_exitcode(ended[1])
    if code < 0:
        print(f"Signal {-code} ended the test.", file=sys.stderr)
    times = os.times()
    if "--gtest_list_tests" not in command:
        print(f"CPU time: {times.children_user + times.children_system:.2f} s", file=sys.stderr)
    return code if code >= 0 else 128 - code


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
