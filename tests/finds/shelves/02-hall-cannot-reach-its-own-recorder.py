#!/usr/bin/env python3
"""A hall's relays and its recorder share a host, whose own name is 127.0.1.1, as Debian's installer leaves it.

CONTROL=1 gives that name the host's real address.
"""
import subprocess

from kit import CONTROL, PICTURE, Hall, frames_in, main, wait


def play(hall):
    names = hall.folder / "hosts"
    names.write_text(f"127.0.0.1 localhost\n{'192.0.2.1' if CONTROL else '127.0.1.1'} hall.example.edu\n")
    subprocess.run(["sh", "-ec", f"""
        mount --bind {names} /etc/hosts
        mount --bind /dev/null /etc/resolv.conf
        ip link add near up type veth peer far
        ip address add 192.0.2.1/24 dev near
        ip route add default dev near"""], check=True)
    hall.do("init")
    text = hall.config.read_text().partition("[relays.1]")[0].replace('admin_listen = "127.0.0.1:7402"', "")
    hall.config.write_text(text + """[relays.1]
        listen = "127.0.0.1:4431"
        fleet_listen = "0.0.0.0:7403"
        [recorders.1]
        address = "hall.example.edu:7405"
        advertise = "127.0.0.1"
        listen = "127.0.0.1:8441"\n""")
    hall.serve("relay-1", "--id", 1)
    hall.serve("encoder", "--input", PICTURE)
    hall.serve("recorder-1", "--id", 1, "--dir", hall.disk(1))
    folder = hall.disk(1) / hall.lecture()
    wait(lambda: len(frames_in(folder)) > 100, 25)
    frames, (code, listed) = len(frames_in(folder)), hall.run("recording", "list")
    return frames > 100 and code == 0, (f"expected the lecture to be recorded and listed; the archive has {frames} "
                                        f"frames, and `recording list` exits {code} with '{listed}'")


main(Hall, play)
