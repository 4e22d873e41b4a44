#!/usr/bin/env python3
"""A hall's certificate is renewed as docs/operations.md says, on the relays. The recorder's then expires.

CONTROL=1 gives the recorder the new one too.
"""
import subprocess
import time

from rig import NEW, Hall, Prometheus, kit, plays


def body(folder):
    hall = Hall(folder, NEW, encoder=1, recorder=1, later=["recorder-1"])
    if not kit.CONTROL:
        script = kit.CERTIFICATES.replace("$make -subj /CN=test-ca", "true").replace("-days 90", "-days 1")
        script = script.replace("privkey.pem", "old.key").replace("fullchain.pem", "old.pem")
        subprocess.run(["faketime", "-f", "-86360", "sh", "-ec", script], cwd=folder, check=True, capture_output=True)
        head, name, own = (folder / "holdfast.toml").read_text().partition("\n[recorders.1]")
        own = own.replace("fullchain.pem", "old.pem", 1).replace("privkey.pem", "old.key", 1)
        (folder / "holdfast.toml").write_text(head + name + own)
    expires = time.time() + 40
    hall.hosts["recorder-1"].start()
    hall.present(hall.url)
    prometheus = Prometheus(hall)
    kit.until("the recording", lambda: hall.recordings("recorder-1", hall.ticket))
    hall.output("lecture", "end")
    kit.until("its copy", lambda: plays(hall, "recorder-1", hall.ticket))
    time.sleep(expires + 30 - time.time())
    works, alerts = plays(hall, "recorder-1", hall.ticket), prometheus.alerts()
    code, text = hall.command("status")
    return works or bool(alerts) and "certificate" in text, (
        f"expected recordings to play, or an alert and a word in `status`; they play: {works}, `status` exited {code}, "
        f"and the alerts are {alerts}")


kit.main(body)
