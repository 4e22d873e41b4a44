"""Draws a run's faults and the steps of its upgrade from a seed, and makes them happen."""

import signal
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from random import Random
from threading import Timer

from campus import Campus
from hosts import DATABASE, NAMES, ROLES
from network import CLIENTS
from record import LOST_DISK

WAYS = ("kill", "pause", "cut", *LOST_DISK)
LENGTHS_S = (1, 3, 7, 9)
CALM_S = 5
NOTICED_S = 6
CONTROLS = ROLES["control"]
UPGRADE_ORDER = ("control", "agent", "ingest", "relay", "recorder")  # as the changelog asks


@dataclass(frozen=True)
class Fault:
    how: str
    host: str
    peers: Sequence[str] = (CLIENTS, *NAMES)  # whom a cut parts it from


def some(random: Random, role: str, count: int = 1, ways: Sequence[str] = WAYS) -> list[Fault]:
    return [Fault(random.choice(ways), host) for host in random.sample(ROLES[role], count)]


def split(random: Random) -> list[Fault]:
    side = [host for names in ROLES.values() for host in random.sample(names, len(names) // 2)]
    return [Fault("cut", host, [name for name in NAMES if name not in side]) for host in side]


MIXES: dict[str, Callable[[Random], list[Fault]]] = {
    "split": split,
    "power-cut": lambda _: [Fault("kill", name) for name in NAMES],
    "restore": lambda random: some(random, "database", 1, LOST_DISK) + some(random, "control", 2, LOST_DISK),
    "disks-without-control": lambda random: [
        *some(random, "control", 2), *(some(random, role, 1, LOST_DISK)[0] for role in ("relay", "agent", "recorder"))],
    "hosts-without-database": lambda random: some(random, "database") + some(random, "agent") + some(random, "relay"),
    "deaf-control": lambda random: [
        Fault("cut", random.choice(CONTROLS), [name for name in NAMES if name != DATABASE]), *some(random, "relay")],
    "control-without-database": lambda random: [Fault("cut", random.choice(CONTROLS), [DATABASE]),
                                                *some(random, "relay", 1, LOST_DISK)],
    "two-agents": lambda random: some(random, "agent", 2),
    "three-relays": lambda random: some(random, "relay", 3),
}


def draw(random: Random, mixes: Sequence[str]) -> list[list[Fault]]:
    """Each kind of host fails alone at least once, and every host is upgraded between the faults."""
    episodes = [some(random, role) for role in (*ROLES, "relay", "agent")]
    episodes += [MIXES[name](random) for name in mixes or random.sample(list(MIXES), 5)]
    episodes += [[Fault("upgrade", name)] for name in NAMES if name != DATABASE]
    random.shuffle(episodes)
    return episodes


def strike(campus: Campus, fault: Fault, after_s: float, length_s: float) -> None:
    time.sleep(after_s)
    host, sent = campus.hosts[fault.host], time.time()
    peers = [name for name in fault.peers if name != host.name and fault.how == "cut"]
    if fault.how == "cut":
        with campus.network.cut(host.name, peers):
            time.sleep(length_s)
    elif fault.how == "pause":
        sent = host.signal_all(signal.SIGSTOP)
        time.sleep(length_s)
        host.signal_all(signal.SIGCONT)
    else:
        sent = host.kill()
        if fault.how in LOST_DISK:
            host.restore_disk(fault.how)
        if length_s > NOTICED_S + 2:
            Timer(NOTICED_S, campus.command, ["status in a fault", "status"],
                  {"host": host.name, "down_until": time.time() + length_s}).start()
        time.sleep(length_s)
        host.start()
    campus.note("fault", sent=sent, how=fault.how, host=host.name, peers=peers)


def is_well(campus: Campus) -> bool:
    return not campus.command("status", "status", "--wait", str(campus.status_wait_s))["code"]


def upgrade(campus: Campus, name: str, program: Path) -> None:
    host, sent = campus.hosts[name], time.time()
    host.process.terminate()
    code = host.process.wait()
    host.program = program
    host.start()
    campus.note("upgrade", sent=sent, host=name, code=code)


def revive(campus: Campus) -> None:
    """As systemd would."""
    for host in campus.hosts.values():
        if campus.note("pulse", host=host.name, code=host.process.poll())["code"] is not None:
            host.start()


def upgrade_in_order(campus: Campus, program: Path) -> None:
    """It goes on if `status` fails, which is judged all the same, since what follows needs the new release."""
    campus.program = program
    for name in (name for role in UPGRADE_ORDER for name in ROLES[role] if name in campus.hosts):
        print("upgrade", name, flush=True)
        upgrade(campus, name, program)
        is_well(campus)


def on_this_campus(campus: Campus, faults: list[Fault]) -> list[Fault]:
    """With SQLite, the one control host takes the faults of the database and of the other."""
    moved = [each if each.host in campus.hosts else replace(each, host=campus.controls[0]) for each in faults]
    return list({each.host: each for each in moved}.values())


def play(campus: Campus, random: Random, mixes: Sequence[str], next_program: Path) -> None:
    is_upgrading = True
    for drawn in draw(random, mixes):
        faults = on_this_campus(campus, drawn)
        if faults[0].how == "upgrade" and faults != drawn:
            continue
        print(", ".join(f"{each.how} {each.host}" for each in faults), flush=True)
        if faults[0].how == "upgrade":
            # As in the manual, the upgrade stops for good if `status` fails.
            if is_upgrading := is_upgrading and is_well(campus):
                upgrade(campus, faults[0].host, next_program)
                is_upgrading = is_well(campus)
            continue
        # The first of a mix outlasts the others, so that they come back while it is still in force.
        length_s = random.choice(LENGTHS_S if len(faults) == 1 else LENGTHS_S[2:])
        step_s = 3 / len(faults)
        with ThreadPoolExecutor(len(faults)) as pool:
            for struck in [pool.submit(strike, campus, fault, place * step_s * random.random() / 2,
                                       length_s - 2 * place * step_s) for place, fault in enumerate(faults)]:
                struck.result()
        revive(campus)
        time.sleep(CALM_S)
    revive(campus)
