"""The servers that these tests start have the restrictions of their units."""

import os
import re
import subprocess
import sys
import unittest
from pathlib import Path

from control_rig import ControlTest
from rig import UNDER_UNIT, UNITS


class UnitsTest(ControlTest):
    def test_a_server_has_no_privilege_and_writes_only_in_its_folder(self):
        for server, capabilities in ((self.serve_control(), 0), (self.serve_relay(1), 1 << 10)):
            status = dict(re.findall(r"(\w+):\t(.*)", Path(f"/proc/{server.pid}/status").read_text()))
            self.assertEqual([int(status[key], 16) for key in ("CapEff", "CapBnd", "NoNewPrivs", "Seccomp")],
                             [capabilities, capabilities, 1, 2])
            self.assertEqual([os.access(f"/proc/{server.pid}/root{path}", os.W_OK)
                              for path in ("/var", "/tmp", self.folder)], [False, capabilities != 0, True])

    def test_a_relay_is_refused_what_only_its_unit_forbids(self):
        for deed in ("import mmap; mmap.mmap(-1, 1, mmap.MAP_PRIVATE, 7)", "import os; os.stat('/dev/ptmx')"):
            for role, code in (("control", 0), ("relay", 1)):
                self.run_to_end(UNDER_UNIT, UNITS[role], self.folder, "/usr/bin/python3", "-c", deed, code=code)

    def test_no_restriction_is_passed_over(self):
        unit = self.folder / "packaging/new.service"
        unit.parent.mkdir()
        unit.write_text(UNITS["control"].read_text().replace("[Service]", "[Service]\nProtectClock=yes"))
        self.assertIn("ProtectClock", self.run_to_end(UNDER_UNIT, unit, self.folder, "true", code=1))


if __name__ == "__main__":
    if os.geteuid() != 0 or subprocess.run(["unshare", "--mount", "true"]).returncode != 0:
        sys.exit(77)
    unittest.main()
