#!/usr/bin/env python3
"""A campus of two machines is split. Control's is restored from before the lecture, and the timetable is read again."""
import shutil
import subprocess
import time

from ballot import PICTURE, judge, keys_of_joiners, kit, split

MACHINE = ["control-1", "ingest-1", "relay-2", "agent-2"]
RELAYS = ["relay-1", "relay-2"]


def body(folder):
    site = kit.Campus(folder, relay=2, keeps_records=True)
    subprocess.check_call(["cp", "-a", folder / "disks", folder / "backup"])
    lecture = site.book("maths", input=PICTURE)
    site.until_live(lecture)
    link = lecture["ticket"], "maths"
    assert keys_of_joiners(site, RELAYS, 8, *link)
    print(before := site.api(f"/lectures/{lecture['id']}"))
    assert [each["agent"] for each in before["encoders"] if each["state"] == "leads"] == [1]
    with split(site, MACHINE):
        for name in MACHINE:
            site.hosts[name].kill()
        for name in MACHINE:
            if not kit.CONTROL:
                shutil.rmtree(site.hosts[name].disk)
                subprocess.check_call(["cp", "-a", folder / "backup" / name, folder / "disks"])
            site.hosts[name].start()
        time.sleep(6)
        if not kit.CONTROL:
            assert site.api("/lectures", lecture["fields"])["lecture"] == lecture["id"]
        time.sleep(15)
        print(site.api(f"/lectures/{lecture['id']}"))
        return judge(keys_of_joiners(site, RELAYS, 20, *link))


kit.main(body)
