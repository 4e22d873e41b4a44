"""What this check takes from the operator's tests, and from the second checker."""

import sys
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "tests/operations"), str(ROOT / "tools/outside_check")]

import archive_file  # noqa: E402
import chain_checks  # noqa: E402
import fleet_checks  # noqa: E402
import member_checks  # noqa: E402
import picture_checks  # noqa: E402
import progress_checks  # noqa: E402
import protocol_test as protocol  # noqa: E402
import records  # noqa: E402
import seat_checks  # noqa: E402
from manual_test import CERTIFICATES  # noqa: E402
from rig import until  # noqa: E402
from run import Run  # noqa: E402
from verdict import Verdict  # noqa: E402

# It searches the manual for each message.
protocol.layout = cache(protocol.layout)

__all__ = ["CERTIFICATES", "ROOT", "Run", "Verdict", "archive_file", "chain_checks", "fleet_checks", "member_checks",
           "picture_checks", "progress_checks", "protocol", "records", "seat_checks", "until"]
