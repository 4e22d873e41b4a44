"""A presenter whose pictures and tone bear their time. All times are seconds from the moment `zero`."""
import contextlib
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent / "../shelves"))
import kit  # noqa: E402

BITS, EARLIEST = 12, 90


def bars(at):
    code = int((at + EARLIEST) * 10)
    return b"".join(bytes([255 * (code >> bit & 1)]) * 16 for bit in range(BITS)) * 108


def spans(times, step=0.6):
    found = []
    for each in sorted(times):
        if found and each - found[-1][1] <= step:
            found[-1][1] = each
        else:
            found.append([each, each])
    return found


class Lecture:
    def __init__(self, campus):
        self.campus = campus
        campus.open()
        campus.environment["HOLDFAST_INGEST_RTMP_LISTEN"] = "127.0.0.1:1935"
        campus.serve("ingest", "--id", 1, "--listen", "127.0.0.1:9000")
        campus.start_recorders((1,))

    def book(self, *more):
        self.name = self.campus.book("law", *more)
        keys = self.campus.api(f"/lectures/{self.name}/keys", b"")
        self.link = self.campus.ticket("--stream", "law")
        if "--input" not in more:
            self.srt = keys["presenter_urls"][0]
            self.rtmp = f"rtmp://127.0.0.1:1935/{self.name}?key={keys['presenter_key']}"
            time.sleep(2)

    def begin(self, at):
        self.zero = time.monotonic() - at

    def wait(self, at):
        time.sleep(max(0, self.zero + at - time.monotonic()))

    def switch(self, at, is_on):
        self.wait(at)
        self.campus.book("law", "--record" if is_on else "--no-record")

    def site(self):
        site = self.campus.folder / "site"
        site.mkdir()
        self.campus.start("site", sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", site, "8000")
        return site

    def present(self, url, form="mpegts", more="-g 30", sound=True, slide=lambda at: at, until=999,
                is_frozen=lambda at: False):
        """`slide` gives the time that the picture bears."""
        heard, microphone = os.pipe()
        command = "ffmpeg -v error -probesize 32 -f rawvideo -pix_fmt gray -s 192x108 -framerate 30 -i -"
        command += f" -probesize 32 -f s8 -ar 48000 -i pipe:{heard} -c:a aac" * sound
        command += f" -c:v libx264 -threads 1 -preset ultrafast -tune zerolatency -pix_fmt yuv420p {more} -f {form}"
        process = subprocess.Popen([*command.split(), url], stdin=subprocess.PIPE, bufsize=0, pass_fds=[heard])

        def send():
            at = time.monotonic() - self.zero
            with contextlib.suppress(OSError):
                while at < until:
                    if not is_frozen(at):
                        process.stdin.write(bars(slide(at)))
                        waves = 10 + int(at + EARLIEST)
                        if sound:
                            os.write(microphone, bytes(64 + 128 * (each * waves // 800 & 1) for each in range(1600)))
                    at += 1 / 30
                    self.wait(at)
            process.stdin.close()
            os.close(microphone)
        threading.Thread(target=send, daemon=True).start()
        return process

    def finish(self, at):
        """Gives the time that each picture of the students' copy bears, and the seconds that it has sound of."""
        self.wait(at)
        campus = self.campus
        campus.do("lecture", "end", self.name)
        if not kit.wait(lambda: campus.whole(1, self.link, self.name), 30):
            assert not kit.frames_in(campus.disk(1) / self.name), "there is no copy"
            return [], []
        copy = campus.site(1) + campus.offered(1, self.link)[0]["url"] + "index.m3u8"

        def read(options):
            return subprocess.run(["ffmpeg", "-v", "error", "-i", copy, *options.split(), "-"],
                                  capture_output=True).stdout
        data = read(f"-map 0:v:0 -fps_mode passthrough -vf scale={BITS}:1:flags=area -pix_fmt gray -f rawvideo")
        pictures = [round(sum((data[at + bit] > 128) << bit for bit in range(BITS)) / 10 - EARLIEST, 1)
                    for at in range(0, len(data), BITS)]
        signs = read("-map 0:a:0 -ac 1 -ar 48000 -f u8").translate(bytes(each > 135 for each in range(256)))
        tenths = [round(signs[at:at + 4800].count(b"\0\1") / 3) - 10 - EARLIEST for at in range(0, len(signs), 4800)]
        return pictures, [each for each in set(tenths) if tenths.count(each) >= 4 and each > -EARLIEST]
