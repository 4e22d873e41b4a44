#!/usr/bin/env python3
"""An encoder stands still while a lecture is ended. It wakes, and shows the next class what waited in its input."""
import signal
import time

from kit import CONTROL, Hall, comes_true, main, until


def body(folder):
    hall = Hall(folder, recorder=1)
    for _ in range(4):
        presenter = hall.present(hall.url, colour="red")
        until("the lecture", lambda: "has begun" in hall.output("lecture", "list"))
        hall.output("status", "--wait", "40")
        ticket = hall.output("ticket", "--bare", "--lecture", "next")
        if not CONTROL:
            hall.hosts["encoder-1"].signal(signal.SIGSTOP)
        time.sleep(1)
        hall.command("lecture", "end", host="encoder-2")
        time.sleep(1)
        presenter.terminate()
        presenter.wait()
        presenter = hall.present(hall.url, colour="blue", redials=True)
        until("the next lecture", lambda: "has begun" in hall.output("lecture", "list", host="encoder-2"))
        student = hall.seat("relay-2", ticket)
        until("a picture", lambda: student.frames)
        hall.hosts["encoder-1"].signal(signal.SIGCONT)
        hall.hosts["encoder-2"].kill()
        time.sleep(6)
        hall.hosts["encoder-2"].start()
        presenter.terminate()
        presenter.wait()
        hall.command("lecture", "end")
        comes_true(lambda: any(each["ended"] for each in hall.recordings("recorder-1", ticket)), 20)
        live = student.colours().count("red")
        kept = sum(colour == "red" for each in hall.recordings("recorder-1", ticket)
                   for _, colour in hall.play_copy("recorder-1", each))
        print(live, kept)
        if live + kept:
            break
    return live + kept == 0, ("expected that a link for the next lecture shows nothing of the last presenter; it "
                              f"showed {live} such pictures live, and {kept} in its recording")


main(body)
