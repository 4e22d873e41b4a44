#!/usr/bin/env python3
"""A lone recorder is replaced by a new one. `host retire` says that it can be stopped, and its recordings are gone."""
import time

from kit import CONTROL, Campus, comes_true, main, until


def body(folder):
    campus = Campus(folder, recorder=2, later=() if CONTROL else ("recorder-2",))
    lecture = campus.book("physics", record="yes")
    presenter = campus.present(lecture["keys"]["presenter_urls"][0], redials=True)
    campus.until_live(lecture)
    time.sleep(10)
    campus.output("lecture", "end", lecture["id"])
    presenter.kill()
    until("the recording", lambda: campus.recordings("recorder-1", lecture["ticket"]))
    if not CONTROL:
        campus.hosts["recorder-2"].start()
    time.sleep(20)
    code, text = campus.command("host", "retire", "recorder-1")
    if code == 0:
        campus.hosts["recorder-1"].stop()
        time.sleep(35)

    def holders():
        return [each for each in campus.roles["recorder"] if campus.recordings(each, lecture["ticket"])]

    is_served = comes_true(holders, 10)
    return is_served, (f"expected that the recording is still served; `retire` exited {code} with "
                       f"'{text.splitlines()[-1]}', it is on {holders()}, `recording list` gives "
                       f"{campus.command('recording', 'list')}, and `status` exits {campus.command('status')[0]}")


main(body)
