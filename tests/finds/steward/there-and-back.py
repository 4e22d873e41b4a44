#!/usr/bin/env python3
"""The changelog's steps: a campus of 0.6.0 is upgraded, is given `control.input_secret`, and goes back.

FORMER names 0.6.0. With `open` after it, a camera's lecture is open at each step.
"""
import sys
import time

from rig import NEW, OLD, Campus, kit

CAMERA, LINE = "lavfi:testsrc=s=320x180", f'input_secret = "{"i" * 32}"\n'


class Parted(Campus):
    def file_of(self, host):
        own = self.folder / "relays.toml"
        return own if own.exists() and host.startswith("re") else super().file_of(host)


def body(folder):
    campus = Parted(folder, OLD, recorder=1)
    failed, keys = [], []
    term = campus.book("term", **{"from": kit.iso(time.time() + 86400), "until": kit.iso(time.time() + 90000)})

    def plays(lecture):
        student = campus.seat("relay-1", lecture["ticket"], lecture["stream"], 8)
        return kit.comes_true(lambda: len(student.frames) > 5, 8)

    def step(name, change, is_live):
        held = campus.book(f"{name}-held", input=CAMERA) if is_live else None
        if held:
            campus.until_live(held)
        change()
        for host in sorted(campus.names, key=lambda each: kit.role_of(each) != "recorder"):
            campus.hosts[host].restart()
            if name == "upgrade":
                campus.output("status", "--wait", "60")
        camera, hall = campus.book(f"{name}-camera", input=CAMERA), campus.book(f"{name}-hall")
        presenter = campus.present(hall["keys"]["presenter_urls"][0], redials=True)
        time.sleep(12)
        for each in filter(None, (held, camera, hall)):
            if not (campus.api(f"/lectures/{each['id']}")["state"] == "live" and plays(each)):
                failed.append(each["stream"])
            campus.output("lecture", "end", each["id"])
        presenter.kill()
        keys.append(campus.api(f"/lectures/{term['id']}/keys", "")["presenter_key"])
        print(name, failed, *campus.command("status", "--wait", "20"))

    def add_secret():
        without = (folder / "hosts.toml").read_text()
        campus.edit("\n[control]\n", f"\n[control]\n{LINE}")
        (folder / "relays.toml").write_text(without)

    def go_back():
        campus.edit(LINE, "")
        campus.install(OLD)

    step("upgrade", lambda: campus.install(NEW), True)
    step("secret", add_secret, "open" in sys.argv)
    step("back", go_back, "open" in sys.argv)
    same = [key == term["keys"]["presenter_key"] for key in keys]
    return not failed and same == [True, False, True], f"dark: {failed}; has the presenter's key of 0.6.0: {same}"


kit.main(body)
