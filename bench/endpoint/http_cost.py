#!/usr/bin/env python3
"""Measures a relay's HTTPS port over loopback: requests a second, and CPU and memory for each."""

import argparse
import asyncio
import json
import multiprocessing
import resource
import signal
import socket
import ssl
import subprocess
import tempfile
import time
from contextlib import ExitStack
from functools import cache, partial
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGE = ["/", "/player.css", "/icon.svg", "/player.js", "/worker.js", "/viewer.wasm", "/join"]
UPGRADE = "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n" \
          "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
# A name, the paths of one connection, how many connections, and how many units of the name each makes.
CASES = [("/join on an open connection", ["/join"] * 1000, 12, 1000),
         ("/viewer.wasm on an open connection", ["/viewer.wasm"] * 500, 12, 500),
         ("a new connection and /join", ["/join"], 1500, 1),
         ("a new connection and the whole page", PAGE, 1000, 1),
         ("a new WebSocket", ["/watch"], 1500, 1)]
CLIENTS = 4
IDLE_CONNECTIONS = 500
CROWD_COMES_IN_S = 2


@cache
def browser_tls(certificate: Path) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=certificate)
    context.set_ecdh_curve("X25519")
    return context


def fetch(certificate: Path, port: int, paths: list[str]) -> ssl.SSLSocket:
    link = browser_tls(certificate).wrap_socket(socket.create_connection(("127.0.0.1", port)),
                                                server_hostname="localhost")
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with link.makefile("rb") as answer:
        for path in paths:
            link.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\n{UPGRADE * (path == '/watch')}\r\n".encode())
            status, *fields = iter(lambda: answer.readline().strip(), b"")
            assert status.split()[1] in (b"101", b"200"), status
            answer.read(sum(int(field.split()[1]) for field in fields if field.startswith(b"Content-Length")))
    return link


def visit(certificate: Path, port: int, paths: list[str]) -> None:
    fetch(certificate, port, paths).close()


async def load_page(certificate: Path, port: int, after_s: float, host: str = "localhost") -> float:
    """Returns the student's wait, which is endless if the page failed."""
    due = time.monotonic() + after_s
    await asyncio.sleep(after_s)
    try:
        reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=browser_tls(certificate),
                                                       server_hostname=host)
        for path in PAGE:
            writer.write(f"GET {path} HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: gzip\r\n\r\n".encode())
            head = await reader.readuntil(b"\r\n\r\n")
            # A trial's relay asks for a ticket.
            assert head.split()[1] == b"200" or (path, head.split()[1]) == ("/join", b"401"), head
            await reader.readexactly(int(head.partition(b"Content-Length:")[2].split()[0]))
    except (OSError, EOFError):
        return float("inf")
    writer.transport.abort()
    return time.monotonic() - due


def come_together(certificate: Path, port: int, count: int) -> list[float]:
    async def come() -> list[float]:
        return await asyncio.gather(*(load_page(certificate, port, CROWD_COMES_IN_S * place / count)
                                      for place in range(count)))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    return asyncio.run(come())


def measure_crowd(relay: Path, certificate: Path, port: int, count: int) -> None:
    used = cpu_seconds(relay)
    with multiprocessing.Pool(CLIENTS) as clients:
        waits = sorted(sum(clients.map(partial(come_together, certificate, port), [count // CLIENTS] * CLIENTS), []))
    loaded = [wait for wait in waits if wait < float("inf")]
    print(f"{len(waits)} load the page within {CROWD_COMES_IN_S} s: {len(waits) - len(loaded)} fail;",
          f"the rest wait {loaded[len(loaded) // 2]:.1f} s at the median and {loaded[-1]:.1f} s at most;",
          f"{len(loaded) / (cpu_seconds(relay) - used):.0f} pages for a second of CPU")


def cpu_seconds(process: Path) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in (process / "task").iterdir()) / 1e9


def heap_kilobytes(process: Path) -> int:
    return int((process / "status").read_text().split("RssAnon:")[1].split()[0])


def start(stack: ExitStack, *command: str | Path) -> tuple[Path, dict[str, int]]:
    server = stack.enter_context(subprocess.Popen([*command, "--listen=127.0.0.1:0", "--log-level=error"],
                                                  stdout=subprocess.PIPE))
    stack.callback(server.send_signal, signal.SIGINT)
    assert server.stdout
    return Path(f"/proc/{server.pid}"), json.loads(server.stdout.readline())


def measure(relay: Path, certificate: Path, port: int) -> None:
    with multiprocessing.Pool(CLIENTS) as clients:
        for name, paths, connections, units in CASES:
            started, used = time.monotonic(), cpu_seconds(relay)
            clients.map(partial(visit, certificate, port), [paths] * connections, 1)
            count = connections * units
            print(f"{name}: {count / (time.monotonic() - started):.0f} a second,",
                  f"{(cpu_seconds(relay) - used) / count * 1e6:.0f} us each")
    empty = heap_kilobytes(relay)
    idle = [fetch(certificate, port, PAGE) for _ in range(IDLE_CONNECTIONS)]
    print(f"an idle connection: {(heap_kilobytes(relay) - empty) / len(idle):.0f} kB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--key", default="ec", help="the certificate's: ec, or rsa:BITS")
    parser.add_argument("--crowd", type=int, help="measure only this many students, who load the page together")
    parser.add_argument("--egress-mbps", type=float, default=10_000)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        certificate, key = folder / "certificate.pem", folder / "key.pem"
        curve = ["-pkeyopt", "ec_paramgen_curve:P-256"] if options.key == "ec" else []
        subprocess.run(["openssl", "req", "-x509", "-newkey", options.key, *curve, "-nodes", "-subj", "/CN=localhost",
                        "-keyout", key, "-out", certificate], check=True, capture_output=True)
        _, encoder = start(stack, options.program, "encoder")
        relay, ready = start(stack, options.program, "relay", f"--encoder=127.0.0.1:{encoder['fleet_port']}",
                             f"--certificate={certificate}", f"--private-key={key}",
                             f"--egress-mbps={options.egress_mbps}")
        if options.crowd:
            measure_crowd(relay, certificate, ready["viewer_port"], options.crowd)
        else:
            measure(relay, certificate, ready["viewer_port"])


if __name__ == "__main__":
    main()
