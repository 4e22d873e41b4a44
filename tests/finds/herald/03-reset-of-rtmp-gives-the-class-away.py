#!/usr/bin/env python3
"""A hall sends by RTMP, and a second presenter keeps calling. A firewall resets the hall's connection.

CONTROL=1 breaks it by an outage of 7 s.
"""
from places import CONTROL, main, one_trial

main(lambda folder: one_trial(folder, "rtmp-cut-7" if CONTROL else "rtmp-reset-0.2"))
