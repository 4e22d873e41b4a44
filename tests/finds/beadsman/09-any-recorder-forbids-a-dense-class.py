#!/usr/bin/env python3
"""A class of 600 is booked on one stated gigabit, beside a recorder of this release. CONTROL=1 has no recorder."""
import kit

in_seconds, free_port = kit.control_rig.in_seconds, kit.rig.free_port


def play(campus):
    campus.serve_control()
    campus.offer_encoders(4, least_kbps=850)
    campus.serve_relay(1, "--egress-mbps", 1000, "--max-viewers", 2000)
    if not kit.CONTROL:
        campus.serve("recorder", "--config", campus.hosts_config, "--id", 1, "--address", f"127.0.0.1:{free_port()}",
                     "--listen", f"127.0.0.1:{free_port()}", "--dir", campus.folder / "disk")
    campus.until_hosts(2 if kit.CONTROL else 3)
    status, said = campus.call("/lectures", {"stream": "law", "from": in_seconds(7200), "until": in_seconds(9000),
                                             "class_size": 600})
    return status == 200, f"{status} {said}"


kit.main(kit.control_rig.ControlTest, play)
