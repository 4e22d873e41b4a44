#!/usr/bin/env python3
"""Runs a campus under load through a seed's faults and an upgrade, and records what its clients get. It needs root."""

import argparse
import signal
import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from random import Random
from threading import Thread

import classes
import doors
import harvest
import mishaps
import office
from borrowed import ROOT
from campus import Campus
from hosts import ROLES
from network import isolate
from rooms import NOTICE_S, Rooms

WARM_UP_S = 8


def note_stalls(campus: Campus) -> None:
    """Shows when the machine itself was too busy. That excuses nothing."""
    last = time.time()
    for _ in campus.rounds(0.02):
        if time.time() - last > 0.15:
            campus.note("stall", sent=last)
        last = time.time()


def start_clients(campus: Campus, random: Random, lectures: list[classes.Lecture],
                  links: list[str]) -> list[Future[None]]:
    def own() -> Random:
        return Random(random.random())

    start, tickets = ThreadPoolExecutor(32).submit, doors.Tickets()
    for lecture in lectures:
        tickets.add(lecture.stream, lecture.id, lecture.ticket)
    return [start(note_stalls, campus), start(office.race_for_an_hour, campus),
            start(office.give_brief_lectures, campus, own(), tickets),
            start(doors.revoke_students, campus, own(), tickets, lectures[0].stream, lectures[0].id, links),
            *(start(office.keep_a_booking, campus, own(), desk) for desk in range(2)),
            *(start(doors.knock, campus, own(), tickets, host) for host in ROLES["relay"] + ROLES["recorder"]),
            *(start(classes.caption, campus, own(), lecture) for lecture in lectures[:2])]


def go_through_faults(campus: Campus, options: argparse.Namespace, clients: list[Future[None]]) -> Rooms:
    if options.earlier:
        mishaps.upgrade_in_order(campus, options.program.resolve())
    rooms = Rooms(campus, Random(options.seed))
    for host in campus.hosts.values():
        host.save_disk("old")
    time.sleep(NOTICE_S + 2 * mishaps.CALM_S)  # one lecture begins in peace

    mishaps.play(campus, Random(options.seed), options.mix, options.next.resolve())

    mishaps.is_well(campus)
    campus.closing.set()
    for client in clients:
        client.result()
    rooms.finish()
    time.sleep(mishaps.CALM_S)
    campus.note("finish")
    return rooms


def teach_in_rooms(campus: Campus, options: argparse.Namespace) -> None:
    campus.note("start", seed=options.seed, lectures=[])
    start = ThreadPoolExecutor().submit
    clients = [start(note_stalls, campus), start(office.keep_a_booking, campus, Random(-options.seed), 0)]
    go_through_faults(campus, options, clients).read_all()
    office.read_everything(campus)


def teach(campus: Campus, options: argparse.Namespace) -> None:
    page = classes.book(campus, "page", class_size=options.class_size, record="yes")
    links = doors.enrol(campus, page.stream)
    hall = classes.book(campus, "hall", class_size=options.class_size, record="yes")
    lectures = [page, hall, classes.book(campus, "test", class_size=options.class_size, input="test")]
    timed = classes.book(campus, "timed", 100, input="test")
    pages = classes.open_pages(campus, page, hall)
    Thread(target=classes.follow_pages, args=[campus, pages], daemon=True).start()
    for lecture in lectures:
        classes.until_live(campus, lecture)
    mishaps.is_well(campus)
    swarm = classes.start_swarm(campus, lectures, options.class_size, options.seed)
    campus.note("start", seed=options.seed, lectures=[each.id for each in lectures])
    clients = start_clients(campus, Random(-options.seed), [*lectures, timed], links)
    time.sleep(WARM_UP_S)
    rooms = go_through_faults(campus, options, clients)
    for lecture in lectures:
        campus.ask("end", campus.controls[0], f"/lectures/{lecture.id}/end", "", who=lecture.stream, lecture=lecture.id)
    time.sleep(mishaps.CALM_S)
    swarm.send_signal(signal.SIGINT)
    assert pages.stdin
    pages.stdin.close()
    assert pages.wait() == 0
    swarm.wait()
    office.read_everything(campus)
    harvest.gather(campus, lectures, [page, hall])
    rooms.read_all()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the record, the logs and the hosts' disks")
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--program", type=Path, default=ROOT / "build/holdfast")
    parser.add_argument("--next", type=Path, help="a later release, to which hosts are upgraded between the faults; "
                                                  "by default next-release/holdfast beside the program")
    parser.add_argument("--earlier", type=Path, help="a release to begin with, and to upgrade from before the faults")
    parser.add_argument("--sqlite", action="store_true", help="one control host, whose catalogue other hosts copy")
    parser.add_argument("--rooms-only", action="store_true", help="no long lectures, browsers or swarm: a lighter run")
    parser.add_argument("--status-wait", type=int, default=60, help="the seconds that `status` is given to turn green")
    parser.add_argument("--class-size", type=int, default=32, help="the simulated viewers of each of three lectures")
    parser.add_argument("--mix", nargs="+", choices=mishaps.MIXES, help="the mixes of faults, in place of five drawn")
    options = parser.parse_args()
    options.next = options.next or options.program.parent / "next-release/holdfast"
    isolate()
    options.folder.mkdir(parents=True)
    campus = Campus(options.folder.resolve(), (options.earlier or options.program).resolve(), not options.sqlite,
                    options.status_wait)
    try:
        (teach_in_rooms if options.rooms_only else teach)(campus, options)
    finally:
        campus.closing.set()


if __name__ == "__main__":
    main()
