"""The rig of ../tally, where each host also has a small disk that can be filled, stalled, copied and wiped."""

import importlib
import itertools
import signal
import struct
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).absolute().parents[1] / "tally"))
tally = importlib.import_module("rig")
kit, student, lms = tally.kit, tally.student, importlib.import_module("lms")
CONTROL, main, until, comes_true, iso, dns = kit.CONTROL, kit.main, kit.until, kit.comes_true, kit.iso, kit.dns
HEAD, COPIES = struct.Struct("<BBIIQQQI"), itertools.count()

# While the second number in the clock's file is not 0, each write to a file on that device waits.
kit.SLOW_DISK += r"""
#include <sys/stat.h>
static void stall(int file) {
  struct stat about;
  while (off && off[1] && fstat(file, &about) == 0 && S_ISREG(about.st_mode) && about.st_dev == off[1]) usleep(20000);
}
ssize_t write(int file, const void* data, size_t size) { stall(file); return syscall(SYS_write, file, data, size); }
ssize_t pwrite(int file, const void* data, size_t size, off_t at) {
  stall(file);
  return syscall(SYS_pwrite64, file, data, size, at);
}
ssize_t pwrite64(int file, const void* data, size_t size, off_t at) { return pwrite(file, data, size, at); }
"""


class Host(kit.Host):
    def __init__(self, site, name):
        super().__init__(site, name)
        Path(f"/run/{name}.ms.clock").write_bytes(bytes(16))
        size = 400 if name.startswith("recorder") else 60
        subprocess.check_call(["mount", "-t", "tmpfs", "-o", f"size={size}m", "tmpfs", self.disk])

    def stall(self, is_on):
        with open(f"/run/{self.name}.ms.clock", "r+b") as file:
            file.seek(8)
            file.write(struct.pack("q", self.disk.stat().st_dev * is_on))

    def fill(self):
        subprocess.run(["dd", "if=/dev/zero", f"of={self.disk}/ballast", "bs=1M"], capture_output=True)

    def free(self):
        (self.disk / "ballast").unlink()

    def snapshot(self):
        copy = self.site.folder / f"snapshot-{next(COPIES)}-{self.name}"
        self.signal(signal.SIGSTOP)
        subprocess.call(["cp", "-a", self.disk, copy])
        self.signal(signal.SIGCONT)
        return copy

    def wipe(self, snapshot=None):
        subprocess.check_call(["find", self.disk, "-mindepth", "1", "-delete"])
        if snapshot:
            subprocess.check_call(["cp", "-a", f"{snapshot}/.", self.disk])


kit.Host = Host


class Campus(tally.PairedCampus):
    """`database` is "sqlite", or "sync" or "async" for two control hosts and a pair of PostgreSQL servers."""

    def __init__(self, folder, database="sqlite", recorder=2, agent=2, relay=3):
        url = f"postgresql://holdfast@{dns('database-1')},{dns('database-2')}/postgres"
        self.database, pair = database, database != "sqlite"
        counts = {"database": 2 * pair, "control": 1 + pair, "agent": agent, "relay": relay, "ingest": 2,
                  "recorder": recorder}

        def flags(name):
            return {"database-1": f"--database={url}", "database-2": ""}.get(name, f"--{kit.role_of(name)}={dns(name)}")

        settings = lms.SETTINGS | {"agent": "max_leaders = 16\nthreads = 1", "control": "attendance_days = 30",
                                   "ingest": 'rtmp_listen = "0.0.0.0:1935"'}
        kit.Site.__init__(self, folder, counts, flags, settings, has_slow_disks=True, keeps_records=True,
                          later=["database-2"])
        self.tokens = {"Authorization": f"Bearer {self.config['fleet']['admin_token']}",
                       "X-Holdfast-Command": self.config["control"]["token"]}
        self.primary, self.standby = "database-1", "database-2"
        if pair:
            self.require_standbys(True)
            self.make_standby()
        self.output("status", "--wait", "60")

    def require_standbys(self, is_on, with_standby=False):
        names = "*" if is_on and self.database == "sync" else ""
        for name in [self.primary, *[self.standby] * with_standby]:
            tally.sql(name, f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
            tally.sql(name, "SELECT pg_reload_conf()")

    def make_standby(self, on_start=lambda: None):
        def started():
            on_start()
            if self.database == "async":
                raise StopIteration

        try:
            super().make_standby(started)
        except StopIteration:
            until("a standby", lambda: tally.sql(self.primary, "SELECT state FROM pg_stat_replication") == "streaming")


def Hall(folder, recorder):
    return tally.Hall(folder, {"relays.2": 'input = "srt://0.0.0.0:9000"'}, recorder=recorder, keeps_records=True)


def present(site, urls, shade):
    """Sends a tone, one of eight shades of grey and, along the top, the frame's number. Each output calls again."""
    is_rtmp = urls[0].startswith("rtmp")
    again = (("f=flv" if is_rtmp else "f=mpegts")
             + r":use_fifo=1:fifo_options=attempt_recovery=1\\:recover_any_error=1\\:recovery_wait_time=0.2"
             + r"\\:drop_pkts_on_overflow=1\\:queue_size=30" + r"\\:restart_with_keyframe=1" * is_rtmp)
    picture = (r"color=s=16x2:r=30,format=gray,geq=255*mod(floor(N/2^X)\,2),scale=256:32:flags=neighbor,"
               f"format=yuv420p,pad=256:144:color=0x{f'{32 * shade + 16:02x}' * 3}")
    with (site.folder / "presenters.log").open("a") as log:
        return subprocess.Popen(
            [*"ffmpeg -v error -re -f lavfi -i".split(), picture, *"-re -f lavfi -i sine=r=48000 -map 0 -map 1".split(),
             *"-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -g 15 -c:a aac".split(),
             *["-flags", "+global_header"] * is_rtmp, "-f", "tee", "|".join(f"[{again}]{url}" for url in urls)],
            stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def read_film(data, *source):
    """The number and the shade of each picture."""
    pixels = subprocess.run(["nice", *"ffmpeg -v error -threads 1".split(), *(source or ["-i", "-"]), *(
        "-an -fps_mode passthrough -vf scale=16:9:flags=area -pix_fmt gray -f rawvideo -").split()],
        input=data, capture_output=True).stdout
    return [[sum((pixels[at + bit] > 128) << bit for bit in range(16)), pixels[at + 136] // 32]
            for at in range(0, len(pixels) - 143, 144)]


def pictures_of(visit):
    """When each came, its number and its shade."""
    film = list(visit.film)
    read = read_film(b"".join(unit for *_, unit in film), "-f", "obu", "-i", "-") if film else []
    return [[each[0], *picture] for each, picture in zip(film[::-1], read[::-1])][::-1]


def read_archive(place):
    """By docs/archive.md. Frames and sound come with their epoch and their capture."""
    frames, sound, captions = {}, set(), set()
    for path in place.glob("*.hfa"):
        data, at = path.read_bytes(), 20
        while at + HEAD.size <= len(data):
            marker, kind, size, epoch, captured, _, check, _ = HEAD.unpack_from(data, at)
            body, at = data[at + HEAD.size:at + HEAD.size + size], at + HEAD.size + size
            if marker != 0xff:
                break
            if student.XXH3(body, len(body), int(place.name, 16)) != check:
                continue
            if kind == 1:
                frames[int.from_bytes(body[:8], "little")] = epoch, captured / 1e6
            elif kind == 2:
                sound.add((epoch, captured / 1e6))
            elif kind == 3:
                captions.add(body[8:].decode())
    return {"frames": [[checksum, *when] for checksum, when in frames.items()], "sound": sorted(sound),
            "captions": sorted(captions)}


def read_copy(site, host, recording):
    """What a student's player gets."""
    def get(name):
        return site.fetch(host, recording["url"] + name, timeout_s=10)[1]

    names = [line.split('"')[1] if line.startswith("#EXT-X-MAP") else line
             for line in get("index.m3u8").decode().splitlines() if line.startswith("#EXT-X-MAP") or ".m4s" in line]
    return {"pictures": read_film(b"".join(map(get, names))),
            "played": [text for cue, text in itertools.pairwise(get("captions.vtt").decode().splitlines())
                       if "-->" in cue]}
