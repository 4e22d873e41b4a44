#!/usr/bin/env python3
"""A hall records two classes. The second recording loses its note and its archive, and its copy is whole.

Other files may be named after the program. CONTROL=1 loses none.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../ledger"))
import kit  # noqa: E402


def body(folder):
    hall = kit.Hall(folder, encoder=1, recorder=1)
    host, links = hall.hosts["recorder-1"], {}

    def link(seconds):
        return hall.output("ticket", "--bare", "--from", kit.iso(time.time()), "--valid", f"{seconds}s")

    def opened():
        return {name: [hall.play_copy(host.name, each)[-1][1] for each in hall.recordings(host.name, ticket)]
                for name, ticket in links.items()}

    for colour in "blue", "red":
        links[colour] = link(20)
        presenter = hall.present(hall.url, colour=colour)
        time.sleep(18)
        presenter.terminate()
        time.sleep(1)
        hall.output("lecture", "end")
        time.sleep(40)
    links["next"] = link(3600)
    expected = opened()
    host.stop()
    second = sorted(host.disk.rglob("1.hfa"))[1].parent
    for name in () if kit.CONTROL else sys.argv[2:] or ["recording.json", "1.hfa"]:
        (second / name).unlink()
    host.start()
    time.sleep(20)
    got = opened()
    print(hall.command("recording", "list")[1])
    return got == expected, f"expected the classes' links to open {expected}; they open {got}"


kit.main(body)
