#!/usr/bin/env python3
"""A sender that numbers its pictures meets faults under a recorded lecture, and the copy is read.

The arguments are the program, the ways joined by "+" (srt, rtmp, rtmps or hall), and faults as FAULT-SECONDS.
"""
import array
import signal
import subprocess
import sys
import time

from places import Campus, Hall, address, comes_true, dns, kit, main, say, strike, until

PICTURE = (r"color=s=16x2:r=30,format=gray,geq=255*mod(floor(N/2^X)\,2),scale=256:32:flags=neighbor,"
           "format=yuv420p,pad=256:144:color={}")
BEEPS = r"aevalsrc=if(lt(mod(t\,2)\,0.3)\,0.8\,0.1)*sin(2800*t):s=48000"
AGAIN = (r":use_fifo=1:fifo_options=attempt_recovery=1\\:recover_any_error=1\\:recovery_wait_time=0.5"
         r"\\:drop_pkts_on_overflow=1\\:queue_size=30\\:restart_with_keyframe=1")


def send(site, urls, host="first", colour="red"):
    """As OBS does, it calls again by itself, and its timestamps go on."""
    outputs = "|".join(f"[f={'mpegts' if url.startswith('srt') else 'flv'}{AGAIN}]{url}" for url in urls)
    with (site.folder / "presenters.log").open("a") as log:
        return subprocess.Popen(
            [*kit.on(host), *"ffmpeg -v error -re -f lavfi -i".split(), PICTURE.format(colour),
             *"-re -f lavfi -i".split(), BEEPS, *"-map 0 -map 1 -c:v libx264 -tune zerolatency -threads 1".split(),
             *"-g 15 -c:a aac -flags +global_header -f tee".split(), outputs],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def read_copy(site, ticket):
    """Gives the number of the picture, and the level of the sound, for each thirtieth of a second."""
    until("the copy", lambda: " ready " in site.output("recording", "list"), 90)
    url = site.recordings("recorder-1", ticket)[0]["url"]
    index = site.fetch("recorder-1", url + "index.m3u8")[1].decode()
    names = [line.split('"')[1] if line.startswith("#EXT-X-MAP") else line for line in index.splitlines()
             if line.startswith("#EXT-X-MAP") or line.endswith(".m4s")]
    film = b"".join(site.fetch("recorder-1", url + name, timeout_s=10)[1] for name in names)

    def decoded(how, size):
        data = subprocess.run(f"ffmpeg -i - {how} -".split(), input=film, capture_output=True).stdout
        return [data[at:at + size] for at in range(0, len(data), size)]
    return ([sum((each[bit] > 128) << bit for bit in range(16))
             for each in decoded("-vf fps=30:start_time=0,scale=16:9:flags=area -pix_fmt gray -f rawvideo", 144)],
            [max(array.array("h", each))
             for each in decoded("-af aresample=9000:async=1:first_pts=0 -ac 1 -f s16le", 600)])


def hit(site, sender, fault, seconds):
    if fault == "sleep":
        sender.send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        return sender.send_signal(signal.SIGCONT)
    if ":" not in fault:
        return strike(site, fault, seconds)
    how, name = fault.replace("_", "-").split(":")
    host = site.hosts[name]
    if how == "cut":
        with site.cut(name):
            return time.sleep(seconds)
    begin, end = {"stop": (host.stop, host.start), "kill": (host.kill, host.start),
                  "stall": (lambda: host.signal(signal.SIGSTOP), lambda: host.signal(signal.SIGCONT))}[how]
    begin()
    time.sleep(seconds)
    end()


def body(folder):
    if sys.argv[2] == "hall":
        site = Hall(folder, recorder=1)
        urls, ticket, end = [site.url], site.ticket, []
        time.sleep(5)
    else:
        site = Campus(folder, recorder=1, takes_all=True)
        site.edit("[ingest]\n", '[ingest]\nrtmps_listen = "0.0.0.0:1936"\n')
        for name in site.roles["ingest"]:
            site.hosts[name].restart()
        lecture = site.book("physics", record="yes")
        ticket, end = lecture["ticket"], [lecture["id"]]
        urls = [address(lecture, way.replace("rtmps", "rtmp"), 1 + at, "-backup" * at)
                for at, way in enumerate(sys.argv[2].split("+"))]
        if sys.argv[2] == "rtmps":
            urls = [urls[0].replace("rtmp:", "rtmps:").replace(":1935", ":1936")]
        time.sleep(6)
    sender, began, faults = send(site, urls), time.monotonic(), []
    time.sleep(8)
    for case in sys.argv[3:]:
        fault, seconds = case.split("-")
        since = time.monotonic() - began
        hit(site, sender, fault, float(seconds))
        faults.append((case, since, time.monotonic() - began))
        time.sleep(13)
    length = time.monotonic() - began
    sender.terminate()
    time.sleep(3)
    site.output("lecture", "end", *end)
    comes_true(lambda: False, 2)
    numbers, levels = read_copy(site, ticket)
    say(dns("recorder-1"), f"has {numbers[0] / 30:.1f} to {max(numbers) / 30:.1f} s of {length:.1f}")
    news = [(since, f"FAULT {case} until {till:.1f}") for case, since, till in faults]
    holes = [(one / 30, other / 30) for one, other in zip(numbers, numbers[1:]) if not -1 <= other - one <= 4]
    news += [(one, f"   jumps to {other:.1f} ({other - one:+.1f})") for one, other in holes]
    beeps = [at for at in range(8, len(levels)) if levels[at] > 12000 > max(levels[at - 8:at])]
    for at in range(1, len(numbers) - 30):
        if numbers[at] // 60 == numbers[at - 1] // 60 + 1 and numbers[at] % 60 < 3:
            skew = min((beep - at for beep in beeps), key=abs)
            if abs(skew) > 5:
                news.append((numbers[at] / 30, f"   the nearest beep is {skew / 30:+.2f} s off"))
    for at, text in sorted(news):
        print(f"{at:6.1f} {text}")
    odd = [hole for hole in holes
           if hole[1] < hole[0] or not any(since - 2 < hole[0] and hole[1] < till + 8 for _, since, till in faults)]
    return not odd, f"expected holes only at the faults; others are {odd}"


if __name__ == "__main__":
    main(body)
