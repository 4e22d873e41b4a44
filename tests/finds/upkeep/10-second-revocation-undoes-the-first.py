#!/usr/bin/env python3
"""On a hall's encoder, two students are revoked in turn. Each printed line goes where the command says.

CONTROL=1 also puts it in the encoder's file.
"""
import re
import signal

from kit import CONTROL, Hall, fetch, main, until


def play(hall):
    def is_refused(name):
        return b"revoked" in fetch(f"http://127.0.0.1:4431/join?ticket={links[name]}")[1]

    hall.open()
    text = hall.hosts.read_text()
    hall.config = hall.folder / "encoder.toml"
    hall.config.write_text(text)
    links = {name: hall.ticket("--for", name) for name in ("s1024", "s1025")}
    for name in links:
        advice, line = hall.run("revoke", "--student", name)[1].rsplit("\n", 1)
        names_own_file = re.search(r"(every|each|this) host|this file|encoder", advice)
        for file in (hall.hosts, hall.config) if CONTROL or names_own_file else (hall.hosts,):
            file.write_text(text.replace("[access]\n", f"[access]\n{line}\n"))
        for relay in hall.relays.values():
            relay.send_signal(signal.SIGHUP)
        until("the revocation", lambda: is_refused(name))
    refused = [name for name in links if is_refused(name)]
    return len(refused) == 2, (f"expected both students to be refused; {refused} are, and the list says "
                               f"{hall.run('revoke', '--list')[1]!r}")


main(Hall, play)
