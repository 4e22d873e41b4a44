#!/usr/bin/env python3
"""The last datagram of FFmpeg's handshake is lost. It sends on, and is never shown.

WHIP_FFMPEG names an FFmpeg of version 8 or later, such as conda-forge's. CONTROL=1 loses nothing.
"""
import os
import subprocess

from whip_kit import CONTROL, IN_HALL, Student, comes_true, main, open_campus, open_lecture, shell

FFMPEG = os.environ.get("WHIP_FFMPEG", "ffmpeg")
# A last flight begins with ChangeCipherSpec, or with NewSessionTicket.
RULES = """add table inet loss; add chain inet loss in { type filter hook input priority 0; }; add chain inet loss once
add rule inet loss once numgen inc mod 1000000 == 0 counter drop
add rule inet loss in udp dport 8889 @th,64,8 20 jump once
add rule inet loss in udp dport 8889 @th,64,8 22 @th,168,8 4 jump once"""


def body(folder):
    assert " whip " in subprocess.check_output([FFMPEG, "-v", "error", "-muxers"], text=True), "set WHIP_FFMPEG"
    campus = open_campus(folder)
    lecture = open_lecture(campus)
    student = Student(lecture.ticket, lecture.stream)
    if not CONTROL:
        shell(f"nft '{RULES}'")
    sender = campus.start(
        "ffmpeg", *IN_HALL, FFMPEG, *"-v warning -re -f lavfi -i testsrc2=s=320x180 -re -f lavfi -i sine=r=48000 -ac 2 "
        "-c:a libopus -c:v libx264 -profile:v baseline -tune zerolatency -threads 1 -g 25 -f whip".split(),
        "-authorization", lecture.key, lecture.whip)
    is_live = comes_true(lambda: "live" in [state for _, state in student.sources], 45)
    lost = subprocess.check_output(["nft", "list", "ruleset"], text=True).count("packets 1 ")
    assert lost or CONTROL, sender.log.read_text()
    return is_live, (f"expected the call to go live; {lost} datagram was lost, FFmpeg's exit code is {sender.poll()}, "
                     f"and a student is told {student.sources}")


main(body)
