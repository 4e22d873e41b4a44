#!/usr/bin/env python3
"""The only recorder has a recording, and is retired and admitted again 20 times. PostgreSQL is 5 ms away.

A command that still waits after 2 s is right. CONTROL=1 retires it through the API a second before each command.
"""
import socket
import subprocess
import threading
import time

from rig import Campus, kit

TRIES = 20


def copy(source, sink):
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while data := source.recv(65536):
        time.sleep(0.0025)
        sink.sendall(data)


def be_a_network(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", 5432))
        for way in (ends, ends[::-1]):
            threading.Thread(target=copy, args=way, daemon=True).start()


def play(campus):
    campus.use_postgresql()
    threading.Thread(target=be_a_network, args=[socket.create_server(("127.0.0.1", 5433))], daemon=True).start()
    campus.database += "?port=5433"
    campus.configure()
    campus.open(agents=[1], recorders=[1])
    lecture, _ = campus.record("law")
    freed = []
    for _ in range(TRIES):
        if kit.CONTROL:
            assert campus.api("/hosts/recorder-1/retire", b"")
            time.sleep(1)
        command = campus.start("retire", campus.program, "host", "retire", "recorder-1", "--config", campus.config)
        try:
            if command.wait(2) == 0:
                freed.append(command.stdout.read().splitlines()[-1])
        except subprocess.TimeoutExpired:
            kit.stop(command)
        campus.do("host", "admit", "recorder-1")
        time.sleep(1.3)
    print(campus.row(lecture))
    return not freed, (f"expected `host retire` never to exit 0 for the only copy; it did {len(freed)} times of "
                       f"{TRIES}, and said {set(freed) or 'nothing'}")


kit.main(Campus, play)
