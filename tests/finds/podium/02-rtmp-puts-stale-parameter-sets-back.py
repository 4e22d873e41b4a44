#!/usr/bin/env python3
"""An RTMP encoder changes its quality 4 s into a call, and sends the new SPS and PPS as messages of their own
before each key. The ingest host puts the old ones back, so the picture is garbled from then on.

CONTROL=1 sends both in the key's own message. A second argument "pps" sends only the PPS, in the key's message.
"""
import sys
import time

from campus_kit import CONTROL, RTMP, Campus, main
from publisher import PICTURE, make_tags, measure, publish


def body(folder):
    tags = [tag for tag in make_tags(folder / "first.flv") if tag[1] < 3990]
    later = make_tags(folder / "later.flv", "-crf 34")
    record = next(data for kind, _, data in later if kind == PICTURE)
    size = int.from_bytes(record[11:13], "big")
    sps = bytes(2) + record[11:13 + size]
    pps = bytes(2) + record[14 + size:16 + size + record[15 + size]]
    for kind, ms, data in later:
        if ms < 3990:
            continue
        parts = [data[5:]]
        if kind == PICTURE and data[:2] == b"\x17\1":
            parts = [sps + pps + data[5:]] if CONTROL else [pps + data[5:]] if sys.argv[2:] else [sps, pps, data[5:]]
        tags += [(kind, ms, data[:5] + part) for part in parts]
    lecture = Campus(folder, ingests=1, recorders=1, hosts=RTMP).book("physics", record="yes")
    lecture.until_encoders_run()
    time.sleep(2)
    call = publish(lecture, tags)
    came = measure(lecture.export(), folder / "first.flv")
    return (came["garbled s"] == 0 and came["moving s"] > 9,
            f"expected a recording with no garbled picture; the call was {call}, and came {came}")


main(body)
