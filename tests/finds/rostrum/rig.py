"""A campus with two ingest hosts, or a hall, with presenters and browsers on hosts of their own."""
import json
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE / "../podium"))
import kit  # noqa: E402
from kit import CLIENTS, CONTROL, comes_true, dns, main, nft, on, until  # noqa: E402, F401

LAPTOPS = ["first", "second"]
BEGAN = time.monotonic()


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


class WithLaptops:
    def make_network(self):
        servers, self.names = self.names, self.names + LAPTOPS
        super().make_network()
        self.names = servers
        for name in LAPTOPS:
            kit.shell(f"ip -n {name} route add default dev eth0")

    def shown(self, ticket, stream, relay="relay-3"):
        """What a student who joins now gets."""
        student = kit.Student(self, relay, ticket, stream)
        student.watch(6, lambda: student.film and time.time() > student.film[0][0] + 1.2)
        pixels = subprocess.run(("ffmpeg -v error -f obu -i - -fps_mode passthrough -vf scale=16:9:flags=area "
                                 "-pix_fmt rgb24 -f rawvideo -").split(),
                                input=b"".join(unit for *_, unit in student.film), capture_output=True).stdout
        pictures = [pixels[at:at + 432] for at in range(0, len(pixels), 432)][-20:]
        if not pictures:
            return f"nothing (status {student.status}, refusal {student.refusal})"
        clocks = {tuple(each[3 * bit + 1] > 128 for bit in range(16)) for each in pictures}
        colours = sorted({"red" if each[408] > each[410] else "blue" for each in pictures})
        return " and ".join(colours) + ("" if len(clocks) > 2 else ", standing")


class Hall(WithLaptops, kit.Hall):
    pass


class Campus(WithLaptops, kit.Campus):
    def __init__(self, folder, ingest=2, recorder=0, takes_all=False):
        counts = {"control": 1, "agent": 2, "relay": 3, "ingest": ingest, "recorder": recorder}
        settings = {"agent": "max_leaders = 16\nthreads = 1",
                    "ingest": 'rtmp_listen = "0.0.0.0:1935"\nwhip_listen = "0.0.0.0:8889"' if takes_all else ""}
        kit.Site.__init__(self, folder, counts, lambda name: f"--{kit.role_of(name)}={dns(name)}", settings)
        self.tokens = {"Authorization": f"Bearer {self.config['fleet']['admin_token']}",
                       "X-Holdfast-Command": self.config["control"]["token"]}
        self.output("status", "--wait", "60")


def address(lecture, way, ingest=1, mark=""):
    name, key, host = lecture["id"] + mark, lecture["keys"]["presenter_key"], dns(f"ingest-{ingest}")
    return {"srt": f"srt://{host}:9000?streamid={name}&passphrase={key}",
            "rtmp": f"rtmp://{host}:1935/{name}?key={key}",
            "whip": f"https://{host}:8889/{name}/whip",
            "page": f"https://{dns('relay-1')}/present#{name}.{key}"}[way]


def make_clip(folder, colour):
    clip = folder / f"{colour}.flv"
    picture = (r"color=s=16x2:r=30,format=gray,geq=255*mod(floor(N/2^X)\,2),scale=256:32:flags=neighbor,"
               f"format=yuv420p,pad=256:144:color={colour}")
    coding = "-f lavfi -i sine=r=48000 -t 8 -c:v libx264 -threads 1 -tune zerolatency -g 15 -c:a aac"
    if not clip.exists():
        subprocess.check_call([*"ffmpeg -v error -f lavfi -i".split(), picture, *coding.split(), clip])
    return clip


class Sender(threading.Thread):
    """FFmpeg sends a colour, a clock and a tone, and calls again whenever its call ends."""

    def __init__(self, site, host, url, colour, pause=1):
        super().__init__(daemon=True)
        clip = {each: make_clip(site.folder, each) for each in ("red", "blue")}[colour]
        self.command = [*on(host), *"ffmpeg -v quiet -re -stream_loop -1 -i".split(), clip, "-c", "copy", "-f",
                        "flv" if url.startswith("rtmp") else "mpegts", url]
        self.pause, self.is_on, self.calls = pause, True, 0
        self.start()

    def run(self):
        while self.is_on:
            self.calls += 1
            self.process = subprocess.Popen(self.command, stdin=subprocess.DEVNULL)
            self.process.wait()
            time.sleep(self.pause)

    def stop(self):
        self.is_on = False
        self.process.terminate()


class Browser:
    """With a colour it is a presenter's page. Call it with an expression about `tab`, of web/tests/rig."""

    def __init__(self, site, host, link, colour=""):
        self.process = subprocess.Popen(
            [*on(host), "node", HERE / "browser.mjs", site.program.parents[1], link, colour],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def __call__(self, expression):
        self.process.stdin.write(json.dumps(expression) + "\n")
        value = json.loads(self.process.stdout.readline())
        assert not (isinstance(value, dict) and "error" in value), value
        return value

    def inside(self, expression):
        return self(f"tab.page.evaluate({json.dumps(expression)})")

    def state(self):
        return self("tab.look()").get("state")

    def share(self, state="live"):
        self(f"tab.press('share').then(() => tab.untilState('{state}'))")
        return self
