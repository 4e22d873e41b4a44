#!/usr/bin/env python3
"""A hall's servers are reloaded for a revocation, while a renewal has left the recorder's key file behind.

The key file is then mended, which needs no reload. CONTROL=1 renews both files before the reload.
"""
import shutil
import signal
import ssl
import subprocess
import time

from kit import CONTROL, Hall, fetch, main, until, wait


def play(hall):
    folder = hall.folder
    for name in ("old", "new"):
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                        "-subj", f"/CN={name}", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", f"{name}.key",
                        "-out", f"{name}.pem"], cwd=folder, check=True, capture_output=True)
    trusted = (folder / "old.pem").read_text() + (folder / "new.pem").read_text()
    ssl._create_default_https_context = lambda: ssl.create_default_context(cadata=trusted)
    hall.site = lambda number: f"https://127.0.0.1:{8440 + number}"
    hall.open(more='[recorder]\ncertificate = "old.pem"\nprivate_key = "old.key"\n')
    hall.recorder(1)
    lecture, link = hall.lecture(), hall.ticket("--for", "s1024")
    hall.grow(1, lecture, 5)
    hall.do("lecture", "end")
    until("the copy", lambda: hall.whole(1, link, lecture))

    line = hall.run("revoke", "--student", "s1024")[1].splitlines()[-1]
    hall.config.write_text(hall.config.read_text().replace("[access]\n", f"[access]\n{line}\n"))
    shutil.copy(folder / "new.pem", folder / "old.pem")
    if CONTROL:
        shutil.copy(folder / "new.key", folder / "old.key")
    for server in (*hall.relays.values(), hall.recorders[1]):
        server.send_signal(signal.SIGHUP)
    until("the relay", lambda: b"revoked" in fetch(f"http://127.0.0.1:4431/join?ticket={link}")[1])
    time.sleep(2)
    shutil.copy(folder / "new.key", folder / "old.key")
    until("the new certificate",
          lambda: ssl.get_server_certificate(("127.0.0.1", 8441)) == (folder / "new.pem").read_text())
    is_right = wait(lambda: not hall.offered(1, link), 5)
    return is_right, ("expected the revoked student to be refused, as at the relays; the recorder has its new "
                      f"certificate, and serves that student {hall.whole(1, link, lecture)} s")


main(Hall, play)
