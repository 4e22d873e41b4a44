#!/usr/bin/env python3
"""A hall's lone recorder has a full disk at the end of a blue class, and restarts as a red one begins."""
import secrets
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../annals"))
from rig import kit  # noqa: E402


def body(folder):
    hall = kit.Hall(folder, encoder=1, recorder=1)
    host = hall.hosts["recorder-1"]

    def teach(colour, meanwhile):
        presenter = hall.present(hall.url, colour=colour)
        time.sleep(8)
        meanwhile()
        headers = {"Authorization": f"Bearer {hall.config['access']['caption_token']}",
                   "Idempotency-Key": secrets.token_hex(8)}
        kit.until(colour, lambda: hall.ask("relay-1", "/captions", f"{colour}-line", headers)["status"] == 200)
        time.sleep(10)
        presenter.terminate()
        time.sleep(1)
        hall.output("lecture", "end")

    teach("blue", host.fill)
    time.sleep(1)
    host.kill()
    host.free()
    teach("red", host.start)
    time.sleep(25)
    got = []
    for each in hall.recordings(host.name, hall.ticket):
        colours = [colour for _, colour in hall.play_copy(host.name, each)]
        text = hall.fetch(host.name, each["url"] + "captions.vtt")[1].decode()
        got.append({colour: (colours.count(colour), text.count(f"{colour}-line")) for colour in ("blue", "red")})
    print(hall.command("recording", "list")[1])
    return all((0, 0) in each.values() for each in got), f"expected one class in each recording; got {got}"


kit.main(body)
