#!/usr/bin/env python3
"""A hall's only recorder cannot read a restored recording, and says that it fails. No command of the operator does."""
import re
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402


def body(folder):
    hall = kit.Hall(folder, encoder=1, relay=1, recorder=1, later=["recorder-1"])
    hall.edit('admin_listen = "127.0.0.1:', 'admin_listen = "0.0.0.0:')
    recorder = hall.hosts["recorder-1"]
    kit.shell(f"chmod o+r {folder}/*.toml {folder}/*.pem; chown nobody {recorder.disk}")
    launch = recorder.launch  # as under its unit, it is not root
    recorder.launch = lambda *words: launch(*"setpriv --reuid nobody --regid nogroup --clear-groups".split(), *words)
    recorder.start()
    presenter = hall.present(hall.url)
    time.sleep(8)
    presenter.terminate()
    time.sleep(2)
    hall.output("lecture", "end")
    lecture = kit.until("a recording", lambda: re.search(r"(\w+) +ready", hall.output("recording", "list")))[1]
    shelf = recorder.disk / "recorder-1"
    kit.shell(f"cp -a {shelf}/{lecture} /run/{lecture}")
    recorder.stop()
    kit.shell(f"rm -r {shelf}/*; cp {'-a' if kit.CONTROL else '-r'} /run/{lecture} {shelf}/")  # by root
    recorder.start()
    presenter = hall.present(hall.url)
    time.sleep(10)
    (folder / "admin.pem").write_text(hall.output("admin-certificate"))
    metrics = subprocess.check_output(
        ["curl", "-s", "--cacert", folder / "admin.pem", "--connect-to", f"::{kit.dns('recorder-1')}:7405", "-H",
         f"Authorization: Bearer {hall.config['fleet']['admin_token']}", "https://holdfast-admin/metrics"], text=True)
    failing = re.search(r"\nholdfast_recorder_failing\S* (\d)", metrics)[1]
    is_served = lecture in [each["lecture"] for each in hall.recordings("recorder-1", hall.ticket)]
    told = {" ".join(words): hall.command(*words) for words in (["status"], ["doctor"], ["recording", "list"])}
    codes = {command: code for command, (code, _) in told.items()}
    is_named = any("cannot read" in text or "failing" in text for _, text in told.values())
    return is_served or is_named or any(codes.values()), (
        f"expected the restored recording to be served, or a command to name the fault; served: {is_served}, "
        f"holdfast_recorder_failing: {failing}, named: {is_named}, exit codes: {codes}")


kit.main(body)
