#!/usr/bin/env python3
"""A member of the servers' group backs up a recorder, as the changelog advises. It is restored on new disks.

CONTROL=1 makes the backup as root.
"""
import os
import shutil
import subprocess

from rig import NEW, Campus, kit, plays, record


def body(folder):
    campus = Campus(folder, NEW, recorder=2)
    lecture = record(campus, "law", 5)
    shelf = campus.hosts["recorder-1"].disk / "recorder-1"
    member = [] if kit.CONTROL else f"setpriv --reuid nobody --regid nogroup --groups {os.getgid()}".split()
    backup = subprocess.run([*member, "tar", "c", lecture["id"]], cwd=shelf, capture_output=True)
    print(backup.stderr.decode())
    for name in campus.roles["recorder"]:
        campus.hosts[name].kill()
        shutil.rmtree(campus.hosts[name].disk / name)
    shelf.mkdir()
    subprocess.run(["tar", "x"], cwd=shelf, input=backup.stdout, check=True)
    for name in campus.roles["recorder"]:
        campus.hosts[name].start()
    works = kit.comes_true(lambda: any(plays(campus, name, lecture["ticket"]) for name in campus.roles["recorder"]), 40)
    return works, (f"expected the student's link to play it; it does: {works}; `status` exited "
                   f"{campus.command('status')[0]}, and the list has {campus.command('recording', 'list')[1].split()}")


kit.main(body)
