#!/usr/bin/env python3
"""If a lecture had a pause, `host retire` takes a twin's archive for whole though its middle is missing."""
import time

from rig import CONTROL, Campus, main


def body(folder):
    campus = Campus(folder)
    stays, goes = (campus.hosts[each] for each in campus.roles["recorder"])
    lecture = campus.begin(record="yes" if CONTROL else "no")
    campus.switch(lecture, "yes")
    time.sleep(12)
    stays.kill()
    time.sleep(50)
    goes.stop()
    stays.start()
    time.sleep(10)
    campus.finish(lecture)
    stays.fill()
    goes.start()
    time.sleep(15)
    code, text = campus.command("host", "retire", goes.name)
    kept, whole = (len(campus.archive(each.name, lecture)["frames"]) for each in (stays, goes))
    print(campus.command("recording", "list")[1])
    return code != 0 or kept >= whole, (f"expected no exit 0 while its twin has {kept} of its {whole} frames; "
                                        f"got exit {code}: {text!r}")


main(body)
