"""The campus of ../almanac, where each host runs one of two releases, and a hall whose pictures tell the time."""

import importlib
import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1] / "almanac"))
sites = importlib.import_module("sites")
kit, CONTROL, main, until, comes_true, iso = (sites.kit, sites.CONTROL, sites.main, sites.until, sites.comes_true,
                                              sites.iso)
OPTIONS = dict(word.partition("=")[::2] for word in sys.argv[2:])
NEW, TURN = os.path.realpath(sys.argv[1]), 2**16 / 30


class Campus(sites.Campus):
    """With `old=PROGRAM` every host begins with that."""

    def __init__(self, folder, **options):
        sys.argv[1] = OPTIONS.get("old", NEW)
        super().__init__(folder, **options)
        self.program = Path(NEW)

    def upgrade(self, *names):
        for name in names:
            self.hosts[name].restart()
            print(name, "is upgraded, and status gives", self.command("status", "--wait", "3")[0])

    def book_at(self, stream, start, **more):
        return self.book(stream, **{"from": iso(start), "until": iso(start + 3600)} | more)

    def encoders(self, lecture):
        return self.api(f"/lectures/{lecture['id']}").get("encoders", [])

    def until_ready(self, lecture):
        until("two encoders", lambda: sum(each["state"] in ("ready", "leads") for each in self.encoders(lecture)) == 2)

    def leader(self, lecture):
        return until("a leader", lambda: [
            self.hosts[f"agent-{each['agent']}"] for each in self.encoders(lecture) if each["state"] == "leads"])[0]

    def caption(self, lecture, text, host="relay-2"):
        token = lecture["keys"]["caption_token"]
        return self.ask(host, "/captions", text, {"Authorization": f"Bearer {token}"})["status"]

    def replay(self, lecture, host):
        """What a student's player gets: when each picture was made, the seconds of loud sound, and the captions."""
        found = self.recordings(host, lecture["ticket"])
        if not found:
            return [], 0, []

        def get(name):
            return self.fetch(host, found[0]["url"] + name, timeout_s=20)[1]

        film = b"".join(get(line.split('"')[1] if line.startswith("#") else line)
                        for line in get("index.m3u8").decode().splitlines()
                        if line.startswith("#EXT-X-MAP") or ".m4s" in line)
        sound = subprocess.run("ffmpeg -v error -i - -vn -ac 1 -ar 4000 -f u8 -".split(), input=film,
                               capture_output=True).stdout
        loud = sum(max(sound[at:at + 80]) > 134 for at in range(0, len(sound), 80)) / 50
        lines = get("captions.vtt").decode().splitlines()
        return ([made_at(number) for number, _ in sites.read_film(film)], loud,
                [text for cue, text in zip(lines, lines[1:]) if "-->" in cue])


def urls(lecture, scheme):
    """One for each ingest host."""
    first, second = ([url for url in lecture["keys"][kind] if url.startswith(scheme)]
                     for kind in ("presenter_urls", "backup_urls"))
    return first[:1] + second[1:]


def hall(site, outputs, private=None, more=""):
    """Each picture shows when it was made. It is silent but for the `private` spans of time, or until `speak`."""
    is_rtmp = outputs[0].startswith("rtmp")
    picture = (r"color=s=16x2:r=30,realtime,settb=1/1000,setpts=RTCTIME/1000,format=gray,"
               r"geq=255*mod(floor(T*30/2^X)\,2),setpts=N/30/TB,scale=256:32:flags=neighbor,format=yuv420p,"
               "pad=256:144:color=gray")
    is_loud = "+".join([rf"between(time(0)\,{start}\,{end})" for start, end in private or []] or "1")
    again = (("f=flv" if is_rtmp else "f=mpegts")
             + r":use_fifo=1:fifo_options=attempt_recovery=1\\:recover_any_error=1\\:recovery_wait_time=0.2"
             + r"\\:drop_pkts_on_overflow=1\\:queue_size=30" + r"\\:restart_with_keyframe=1" * is_rtmp)
    if outputs[0].endswith(".m3u8"):
        again = "f=hls:hls_time=2"
    graph = f"{picture}[out0];sine=r=48000,arealtime,volume=eval=frame:volume={is_loud}[out1]"
    with (site.folder / "presenters.log").open("a") as log:
        return subprocess.Popen(
            [*"ffmpeg -v error -probesize 32 -analyzeduration 0 -f lavfi -i".split(), graph, *"-map 0 -r 30".split(),
             "-af", f"volume={int(bool(private))}",
             *"-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -g 15 -c:a aac".split(),
             *["-flags", "+global_header"] * is_rtmp, "-f", "tee",
             "|".join(f"[{again}]{url}{more}" for url in outputs)],
            stdin=subprocess.PIPE, bufsize=0, stdout=log, stderr=log)


def speak(sender, is_loud):
    sender.stdin.write(b"cvolume -1 volume %d\n" % is_loud)


def made_at(number):
    now = time.time()
    return now - (now - number / 30) % TURN


def seen(student):
    """When each of its pictures was made."""
    return [made_at(number) for _, number, _ in sites.pictures_of(student)]


def spans(times, origin):
    """In seconds from `origin`. A new one begins at a gap of a second, and wherever time goes back."""
    found = []
    for at in times:
        if not found or not -0.05 < at - found[-1][1] < 1:
            found.append([at, at])
        found[-1][1] = at
    return " ".join(f"{start - origin:.1f}..{end - origin:.1f}" for start, end in found) or "nothing"


def sleep_until(at):
    time.sleep(max(0, at - time.time()))


def browser(site, link, colour=""):
    """Chromium, as in ../rostrum. With a colour it is a presenter's page."""
    here = Path(__file__).resolve().parent
    process = subprocess.Popen(["node", here / "../rostrum/browser.mjs", here.parents[2], link, colour],
                               stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def ask(expression):
        process.stdin.write(json.dumps(expression) + "\n")
        value = json.loads(process.stdout.readline())
        assert not (isinstance(value, dict) and "error" in value), value
        return value

    return ask
