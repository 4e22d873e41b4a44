#!/usr/bin/env python3
"""`doctor` passes a campus whose firewall drops RTMP and WHIP at its ingest host, or TCP 7405 at its recorders."""
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402


def body(folder):
    campus = kit.Campus(folder, {"ingest": 'rtmps_listen = "0.0.0.0:1936"\nwhip_listen = "0.0.0.0:8889"'}, recorder=2)
    url = next(url for url in campus.book("physics")["keys"]["presenter_urls"] if url.startswith("rtmps"))

    def present():
        return subprocess.call([*"timeout -s KILL 12 ffmpeg -v quiet -re -f lavfi -i testsrc=s=256x144:d=3".split(),
                                *"-pix_fmt yuv420p -c:v libx264 -f flv".split(), url], stdin=subprocess.DEVNULL)

    seen = {}
    for what, hosts, ports, use in (
            ("presenting by RTMPS", ["ingest-1"], "1936, 8889", present),
            ("recording list", campus.roles["recorder"], "7405", lambda: campus.command("recording", "list")[0])):
        for host in hosts:
            kit.nft(host, "add table inet f; add chain inet f in { type filter hook input priority 0; };"
                          f"add rule inet f in tcp dport {{ {'1' if kit.CONTROL else ports} }} drop")
        time.sleep(5)  # for the lecture's encoders to start
        code, text = campus.command("doctor")
        seen[what] = {"works": use() == 0, "doctor objects": code != 0 or "\nwarn" in text}
        for host in hosts:
            kit.nft(host, "delete table inet f")
    return all(each["works"] != each["doctor objects"] for each in seen.values()), (
        f"expected doctor to object to just what does not work; {seen}")


kit.main(body)
