"""The kit of ../ledger, with a host name and a wall clock for each host, and a synchronous pair of PostgreSQL."""

import importlib
import struct
import subprocess
import sys
from pathlib import Path

sys.path += [str(Path(sys.argv[1]).resolve().parents[1] / "tests/finds/ledger"),
             str(Path(__file__).absolute().parents[1] / "ledger")]
kit, student = importlib.import_module("kit"), importlib.import_module("student")
CONTROL, main, until, comes_true, iso, dns = kit.CONTROL, kit.main, kit.until, kit.comes_true, kit.iso, kit.dns
POSTGRES = "setpriv --reuid postgres --regid postgres --clear-groups".split()

# The wall clock is as many seconds off as a file says. The monotonic clock stays, as in a real step.
kit.SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
""" + kit.SLOW_DISK + r"""
static volatile long* off;
__attribute__((constructor)) static void find_offset(void) {
  char path[256];
  snprintf(path, sizeof path, "%s.clock", getenv("SYNC_MS_FILE"));
  int file = open(path, O_RDONLY);
  if (file >= 0) off = mmap(0, 8, PROT_READ, MAP_SHARED, file, 0), close(file);
}
int clock_gettime(clockid_t id, struct timespec* at) {
  static int (*real)(clockid_t, struct timespec*);
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(id, at);
  if (off && (id == CLOCK_REALTIME || id == CLOCK_REALTIME_COARSE)) at->tv_sec += *off;
  return result;
}
int gettimeofday(struct timeval* out, void* zone) {
  struct timespec at;
  clock_gettime(CLOCK_REALTIME, &at);
  out->tv_sec = at.tv_sec, out->tv_usec = at.tv_nsec / 1000;
  return 0;
}
time_t time(time_t* out) {
  struct timespec at;
  clock_gettime(CLOCK_REALTIME, &at);
  return out ? *out = at.tv_sec : at.tv_sec;
}
"""


def set_clock(name, seconds):
    path = Path(f"/run/{name}.ms.clock")
    with path.open("r+b" if path.exists() else "wb") as file:
        file.write(struct.pack("q", seconds))


def launch(host, *command, plain=kit.Host.launch):
    if not Path(f"/run/{host.name}.ms.clock").exists():
        set_clock(host.name, 0)
    return plain(host, "unshare", "--uts", "sh", "-c", f'hostname {host.name}; exec "$@"', "sh", *command)


kit.Host.launch = launch


def Hall(folder, settings=None, **options):
    return kit.Hall(folder, settings, has_slow_disks=True, **options)


def Campus(folder, settings=None, **options):
    return kit.Campus(folder, settings, has_slow_disks=True, **options)


def sql(name, statement):
    return subprocess.check_output([*kit.on(name), "psql", "-XAtq", "-h", dns(name), "-U", "holdfast", "postgres",
                                    "-c", statement], text=True, timeout=60).strip()


class PairedCampus(kit.Campus):
    """Two control hosts, whose URL names a primary and its synchronous standby."""

    def __init__(self, folder, settings=None, agent=2, relay=3, ingest=1, recorder=0):
        url = f"postgresql://holdfast@{dns('database-1')},{dns('database-2')}/postgres"
        counts = {"database": 2, "control": 2, "agent": agent, "relay": relay, "ingest": ingest, "recorder": recorder}

        def flags(name):
            return {"database-1": f"--database={url}", "database-2": ""}.get(name, f"--{kit.role_of(name)}={dns(name)}")

        kit.Site.__init__(self, folder, counts, flags, {"agent": "max_leaders = 16\nthreads = 1"} | (settings or {}),
                          has_slow_disks=True, later=["database-2"])
        self.tokens = {"Authorization": f"Bearer {self.config['fleet']['admin_token']}",
                       "X-Holdfast-Command": self.config["control"]["token"]}
        self.primary, self.standby = "database-1", "database-2"
        sql(self.primary, "ALTER SYSTEM SET synchronous_standby_names = '*'")
        self.make_standby()
        self.output("status", "--wait", "60")

    def command(self, *words, host=None):
        return super().command(*filter(None, words), host=host)

    def make_standby(self, on_start=lambda: None):
        disk = self.hosts[self.standby].disk
        (self.hosts[self.primary].disk / "pg_hba.conf").write_text(
            "host all all samenet trust\nhost replication all samenet trust\n")
        sql(self.primary, "SELECT pg_reload_conf()")
        subprocess.check_call(["find", disk, "-mindepth", "1", "-delete"])
        subprocess.check_call(["install", "-d", "-m", "700", "-o", "postgres", disk])
        subprocess.check_call([*POSTGRES, "pg_basebackup", "-h", dns(self.primary), "-U", "holdfast", "-D", disk,
                               *"-R -c fast --no-sync".split()], cwd="/")
        self.hosts[self.standby].start()
        on_start()
        until("a synchronous standby",
              lambda: sql(self.primary, "SELECT sync_state FROM pg_stat_replication") == "sync")

    def fail_over(self):
        """The primary is dead before the standby is promoted, and comes back as the new standby."""
        self.hosts[self.primary].kill()
        sql(self.standby, "SELECT pg_promote()")
        self.primary, self.standby = self.standby, self.primary


def present_by_rtmp(campus, keys):
    """As the kit's `present`, with an output for each ingest host."""
    first, second = ([url for url in keys[kind] if url.startswith("rtmp:")]
                     for kind in ("presenter_urls", "backup_urls"))
    urls = first[:1] + second[1:]
    again = (r"f=flv:use_fifo=1:fifo_options=attempt_recovery=1\\:recover_any_error=1\\:recovery_wait_time=0.2"
             r"\\:drop_pkts_on_overflow=1\\:queue_size=30\\:restart_with_keyframe=1")
    picture = (r"color=s=16x2:r=30,format=gray,geq=255*mod(floor(N/2^X)\,2),scale=256:32:flags=neighbor,"
               "format=yuv420p,pad=256:144:color=blue")
    with (campus.folder / "presenter.log").open("a") as log:
        subprocess.Popen(
            [*"ffmpeg -v error -re -f lavfi -i".split(), picture, *"-re -f lavfi -i sine=r=48000 -map 0 -map 1".split(),
             *"-c:v libx264 -tune zerolatency -threads 1 -g 15 -c:a aac -flags +global_header -f tee".split(),
             "|".join(f"[{again}]{url}" for url in urls)], stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def pictures(visit):
    """When each picture came, and its number. Those that a joiner catches up on are left out."""
    film = list(visit.film)
    pixels = subprocess.run(("ffmpeg -v error -f obu -i - -fps_mode passthrough -vf scale=16:9:flags=area "
                             "-pix_fmt gray -f rawvideo -").split(),
                            input=b"".join(unit for *_, unit in film), capture_output=True).stdout
    numbers = [sum((pixels[at + bit] > 128) << bit for bit in range(16)) for at in range(0, len(pixels), 144)]
    return [[each[0], number] for each, number in zip(film[::-1], numbers[::-1])
            if each[0] > film[0][0] + 1][::-1]
