#!/usr/bin/env python3
"""A hall's encoder 2 starts first, with 3 s of a recording. Its relays and encoder 1, with all 60 s, start 10 s later.

CONTROL=1 gives both all of it.
"""
import json
import re
import subprocess
import sys
import time
from pathlib import Path
from urllib.request import urlopen

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402


def body(folder):
    kit.shell("ip link set lo up")
    (config := folder / "fleet.toml").write_text("""
        fleet.encoder = ["127.0.0.1:7001", "127.0.0.1:7002"]
        relay.listen = "127.0.0.1:0"
        relays = {1 = {}, 2 = {}, 3 = {}}
        encoders.1 = {listen = "127.0.0.1:7001", admin_listen = "127.0.0.1:8001"}
        encoders.2 = {listen = "127.0.0.1:7002", admin_listen = "127.0.0.1:8002"}""")
    talk, cut = folder / "talk.ts", folder / "cut.ts"
    kit.shell(f"ffmpeg -v error -f lavfi -i testsrc=s=160x90:r=30 -f lavfi -i sine -t 60 -g 15 -muxrate 1M {talk}")
    cut.write_bytes(talk.read_bytes()[:None if kit.CONTROL else talk.stat().st_size // 20])

    def serve(role, number, *flags):
        with (folder / f"{role}-{number}.log").open("w") as log:
            server = subprocess.Popen([Path(sys.argv[1]).resolve(), role, "--config", config, "--id", str(number),
                                       *flags], stdout=subprocess.PIPE, stderr=log)
        assert server.stdout.readline(), role

    def get(number, path):
        return urlopen(f"http://127.0.0.1:800{number}{path}").read().decode()

    serve("encoder", 2, "--input", cut)
    time.sleep(10)
    for number in (1, 2, 3):
        serve("relay", number)
    serve("encoder", 1, "--input", talk)
    time.sleep(10)
    sources = [json.loads(get(number, "/status"))["source"] for number in (1, 2)]
    frames = sum(int(re.search(r"(?m)^holdfast_frames_total\S* (\d+)", get(number, "/metrics"))[1])
                 for number in (1, 2))
    for number in (1, 2):
        print(number, re.findall(r'"notice":"input \S+ ([^"]*)', (folder / f"encoder-{number}.log").read_text()))
    return frames > 100, f"expected the whole copy to play; came {sources} and {frames} frames"


kit.main(body)
