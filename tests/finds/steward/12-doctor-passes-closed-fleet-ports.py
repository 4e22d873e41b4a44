#!/usr/bin/env python3
"""The relays' firewalls let nothing in at UDP 7403, which docs/campus.md says to open.

CONTROL=1 has no firewall.
"""
from rig import NEW, Campus, kit


def body(folder):
    campus = Campus(folder, NEW, recorder=2)
    for name in [] if kit.CONTROL else campus.roles["relay"]:
        kit.nft(name, "table inet wall { chain in { type filter hook input priority 0; "
                      "ct state established accept; iif != lo udp dport 7403 drop; }; }")
    codes = [campus.command(*words, host="control-1")[0] for words in (["status", "--wait", "30"], ["doctor"])]
    lecture = campus.book("law", record="yes", input="lavfi:testsrc=s=320x180")
    is_recorded = bool(kit.comes_true(lambda: campus.recordings("recorder-1", lecture["ticket"]), 40))
    return is_recorded == (codes[1] == 0), (f"expected `doctor` to fail unless a lecture is then recorded; `status` "
                                            f"and `doctor` exited {codes}, and it was recorded: {is_recorded}")


kit.main(body)
