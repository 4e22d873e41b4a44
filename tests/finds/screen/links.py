#!/usr/bin/env python3
"""Tries links at every door. Give `hall`, `campus` or `encoders` after the program."""
import collections
import signal
import time

from veil import kit, rig, student

TRIES = collections.Counter()


def judge(what, is_open, wanted):
    TRIES["open" if wanted else "shut", "right" if bool(is_open) == wanted else "wrong"] += 1
    if bool(is_open) != wanted:
        print("wrong:", what)


def live(site, what, ticket, wanted, stream="physics", lecture="", relays=None):
    for relay in relays or site.roles["relay"]:
        visit = student.Student(site, relay, ticket, stream, lecture)
        visit.watch(4, lambda: visit.frames and visit.transcript)
        judge((what, relay, visit.status, visit.refusal), visit.frames or visit.lines or visit.transcript, wanted)


def copies(site, ticket, lecture):
    return [each["url"] for each in site.recordings("recorder-1", ticket) if each["lecture"] == lecture]


def kept(site, what, ticket, wanted, url):
    parts = url.split("/")
    listed = copies(site, ticket, parts[2]) or copies(site, f"{ticket}&lecture={parts[2]}", parts[2])
    judge((what, "list"), listed, wanted)
    for name in () if wanted else ("index.m3u8", "captions.vtt"):
        judge((what, name), site.fetch("recorder-1", url.replace(parts[3], ticket) + name)[0] == 200, False)


def family(site, ticket, lecture):
    url = kit.until("a copy", lambda: copies(site, ticket, lecture))[0]
    answer = site.ask("relay-1", f"/join?ticket={ticket}")
    return [ticket, answer.get("ticket") or answer["pass"], url.split("/")[3]], url


def shut(site, what, tickets, url, **more):
    for number, ticket in enumerate(tickets):
        live(site, (what, number), ticket, False, **more)
        kept(site, (what, number), ticket, False, url)


def hall(folder):
    site = kit.Hall(folder, encoder=1, relay=2, recorder=1)
    classes = []
    for who in "ann", "bob":
        link = site.output("ticket", "--bare", "--lecture", "next", "--for", who, "--valid", "1h").split()[-1]
        sender = site.present(site.url)
        lecture = kit.until("a copy", lambda: site.recordings("recorder-1", link))[0]["lecture"]
        rig.Campus.say(site, {"keys": site.config["access"]}, who)
        classes.append(family(site, link, lecture))
        live(site, "own", link, True, "lecture")
        if who == "ann":
            site.output("lecture", "end")
            sender.terminate()
            time.sleep(4)
    (first, first_url), (second, second_url) = classes
    for named in "", first_url.split("/")[2], lecture:
        shut(site, "the last class", first, second_url, stream="lecture", lecture=named)
    for ticket in second:
        kept(site, "the next class", ticket, False, first_url)
    hosts = [site.hosts[name] for name in site.names if "encoder" not in name]
    for words in (["--student", "bob"], ["--student", "bob", "--stream", "lecture"],
                  *(["--link", each] for each in second)):
        line = next(each for each in site.command("revoke", *words)[1].splitlines() if each.startswith("revoked ="))
        texts = ["\n[access]\n", f"\n[access]\n{line}\n"]
        for is_undone in False, True:
            site.edit(*texts[::-1 if is_undone else 1])
            for host in hosts:
                host.process.send_signal(signal.SIGHUP)
            time.sleep(1.5)
            if is_undone:
                live(site, "undone", second[0], True, "lecture")
                kept(site, "undone", second[0], True, second_url)
            else:
                shut(site, words[0], second, second_url, stream="lecture")


def campus(folder):
    site = rig.Campus(folder, recorder=1)
    own, other = site.begin(record="yes"), site.begin("law", record="yes")
    site.say(own, "a line")
    link = site.api("/tickets", {"stream": "physics", "until": kit.iso(time.time() + 900), "for": "eve"})["ticket"]
    tickets, url = family(site, link, own["id"])
    foreign = [*family(site, other["ticket"], other["id"])[0], site.link("law", "eve"), own["keys"]["caption_token"]]
    for named in "", own["id"]:
        shut(site, "another class", foreign, url, lecture=named)
    hosts = [site.hosts[name] for name in ("control-1", "relay-1", "recorder-1")]
    for words in (["--student", "eve"], ["--student", "eve", "--stream", "physics"],
                  *(["--link", each] for each in tickets)):
        for undo in [], ["--undo"]:
            snapshots = [each.snapshot() for each in hosts]
            site.output("revoke", *undo, *words)
            if not undo:
                shut(site, words[0], tickets, url)
            for host, snapshot in zip(hosts, snapshots):
                host.kill()
                host.wipe(snapshot)
            for host in hosts[::-1]:
                host.start()
            answers, end = [], time.time() + 5
            while time.time() < end:
                answers.append((site.fetch("relay-1", f"/join?ticket={link}")[0],
                                site.fetch("recorder-1", f"/recordings?ticket={link}")[0]))
                time.sleep(0.03)
            print("in 5 s after a restore", undo, collections.Counter(answers))
            if undo:
                live(site, "undone", link, True)
                kept(site, "undone", link, True, url)
            else:
                shut(site, "restored", tickets, url)
    site.api(f"/lectures/{own['id']}/end", "")
    later = site.begin(record="yes")
    site.say(later, "a line")
    theirs, their_url = family(site, later["ticket"], later["id"])
    shut(site, "the last lecture", [own["ticket"], *tickets[1:]], their_url)
    for ticket in theirs:
        kept(site, "the next lecture", ticket, False, url)


def encoders(folder):
    site = rig.Campus(folder, recorder=1)
    site.say(site.begin(record="yes"), "a line")
    link, agents = site.link("physics", "eve"), [site.hosts[name] for name in site.roles["agent"]]

    def doors():
        return {site.fetch(host, f"/{path}?ticket={link}")[0]
                for host, path in (("relay-1", "join"), ("recorder-1", "recordings"))}

    def turn(what, more=0):
        for path, wanted in ("/revocations", 403), ("/revocations/undo", 200):
            visit = wanted == 403 and site.seat("relay-1", link, "physics")
            site.api(path, {"students": [*(f"s{n}" for n in range(more)), "eve"]})
            start = time.time()
            kit.comes_true(lambda: doors() == {wanted}, 20)
            print(what, path, doors(), f"{time.time() - start:.1f} s")
            time.sleep(0.5)
            judge(what, 200 in doors() or (visit and visit.ending == "left" and visit.refusal is None), wanted == 200)

    with site.cut("relay-1", ["control-1", "relay-2", "relay-3"]), \
            site.cut("recorder-1", ["control-1", "relay-2", "relay-3"]):
        for more in 0, 39, 40, 9999:
            turn(more, more)
        for agent in agents:
            agent.process.kill()
            agent.process.wait()
            agent.start()
        turn("adopted")
        for agent in agents:
            with site.cut(agent.name, ["control-1"]):
                time.sleep(4)
                turn(f"{agent.name} cut off")
        with site.cut("control-1", site.roles["agent"]):
            time.sleep(4)
            turn("both cut off")
        for agent in agents:
            agent.process.send_signal(signal.SIGSTOP)
        turn("frozen agents")
        for agent in agents:
            agent.kill()
            agent.start()
        time.sleep(8)
        turn("new encoders")


def body(folder):
    next(each for each in (hall, campus, encoders) if rig.option(each.__name__))(folder)
    return all(verdict == "right" for _, verdict in TRIES), f"expected no wrong answer; got {dict(TRIES)}"


kit.main(body)
