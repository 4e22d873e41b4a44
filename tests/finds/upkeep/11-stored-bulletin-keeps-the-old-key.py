#!/usr/bin/env python3
"""The signing key is replaced under a lecture. Control is down as the relays are restarted for the third step.

CONTROL=1 has control make one more bulletin after the second step.
"""
import ssl
import subprocess
import time
import tomllib

from kit import CONTROL, Campus, fetch, main, stop, until, wait


def play(campus):
    def restart_relays():
        for number in (1, 2, 3):
            stop(campus.relays[number])
            campus.relay(number, *files)
            time.sleep(3)

    def door(link):
        status, text = fetch(f"https://127.0.0.1:4431/join?ticket={link}")
        return status, text.decode()[:60]

    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
                    "-subj", "/CN=relay", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", "key.pem", "-out",
                    "chain.pem"], cwd=campus.folder, check=True, capture_output=True)
    files = ("--certificate", campus.folder / "chain.pem", "--private-key", campus.folder / "key.pem")
    ssl._create_default_https_context = lambda: ssl.create_default_context(cafile=files[1])
    new = tomllib.loads(campus.do("secret", "--pair", config=False))
    campus.keys["public_keys"] += new["public_keys"]
    campus.configure()
    campus.open(*files)
    campus.serve("agent-2", "--id", 2, "--max-leaders", 4, "--address", "127.0.0.3:7500", "--threads", 1)
    campus.until_up("agent-2")
    lecture = campus.book("physics", "--input", "test")
    until("the lecture", lambda: campus.api(f"/lectures/{lecture}")["state"] == "live")
    time.sleep(15)

    campus.keys["signing_keys"] = new["signing_keys"]
    campus.configure()
    stop(campus.control)
    campus.start_control()
    campus.until_up("relay-1", "relay-2", "relay-3")
    if CONTROL:
        campus.do("revoke", "--student", "nobody")
    link = campus.ticket("--stream", "physics")
    time.sleep(15)
    assert door(link)[0] == 200

    campus.keys = new
    campus.configure()
    stop(campus.control)
    restart_relays()
    return wait(lambda: door(link)[0] == 200, 10), f"expected the new link to open the lecture; came {door(link)}"


main(Campus, play)
