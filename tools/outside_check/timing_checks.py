"""Checks 5 to 8, 11 and 12 for one life, and its samples for the figures."""
from bisect import bisect_left, bisect_right
from collections.abc import Iterator

from blocks import Block
from fleet import capture_of, name_of
from life import ASKED, REFUSED, SENT, Life
from spans import MS, NEVER, SECOND, Span, join, net, touching, without

SHORT_BLOCKS = 1300 * MS
LONGEST_GAP = 500 * MS
# How long after a block a key may still be put down to it: the wait of check 6, and the 5 s of check 4.
KEY_EXCUSE = 10 * SECOND


def spans(blocks: list[Block]) -> list[Span]:
    return [block.span for block in blocks]


def is_severe(blocks: list[Block]) -> bool:
    return any(block.is_hard for block in blocks) or sum(b - a for a, b in join(spans(blocks))) > SHORT_BLOCKS


def touch(blocks: list[Block], captured: int, start: int, end: int) -> list[Block]:
    """A picture that was under way when a hard block ended does not end the wait for the next."""
    under_way = max(captured, start - SECOND)
    return [b for b in blocks if b.start <= end and b.end >= (under_way if b.is_hard else start)]


def lately(blocks: list[Block], at: int) -> list[Block]:
    return touch(blocks, at - KEY_EXCUSE, at - KEY_EXCUSE, at)


def gaps(life: Life) -> Iterator[tuple[int, int, int, int]]:
    """Each gap's start and end, and the capture time and relay of the picture that opens it."""
    ends = [at for at, _, _ in life.pictures[1:]] + [life.end]
    return ((at, end, captured, relay) for (at, captured, relay), end in zip(life.pictures, ends))


def measure(life: Life) -> None:
    verdict, own = life.verdict, spans(life.own)
    raw, age, delay = verdict.table("raw gap"), verdict.table("age steps"), verdict.table("delay")
    worst = (0, 0, 0)
    failovers: dict[int, int] = {}
    for start, end, captured, relay in gaps(life):
        delay[(start - captured) // MS] += 1
        if own and touching(own, start, end):
            continue
        raw[(end - start) // MS] += 1
        age[(start - captured) // MS] += 1
        age[(end - captured) // MS] -= 1
        worst = max(worst, (end - start, start, relay))
        for kill in life.blocks.kills[relay]:
            if end >= kill and captured <= kill:
                failovers[kill] = max(failovers.get(kill, 0), end - start)
    for length in failovers.values():
        verdict.table("failover")[length // MS] += 1
    if life.pictures:
        verdict.worst_gaps.append((*worst[:2], f"viewer {life.number} ({life.note['link']}) at relay {worst[2]}"))
        first = life.pictures[0][0]
        verdict.table("join")[(first - max(at for at in life.times[ASKED] if at <= first)) // MS] += 1
    verdict.tally("pictures", len(life.pictures))
    verdict.tally("refusals", len(life.times[REFUSED]))
    verdict.table("asked")[life.number] += len(life.times[ASKED])


def check_gaps(life: Life, blocks: list[Block]) -> list[Span]:
    """Returns the waits of check 6."""
    waits, error = [], life.fleet.clock_error
    for start, end, captured, relay in gaps(life):
        if end - start <= 100 * MS:
            continue
        carriers = {relay} | {r for r, seats in life.seats.items() if any(start <= a <= end for a, _ in seats)}
        carried = {block for carrier in carriers for block in life.blocks.of_stream[carrier]}
        acting = touch([b for b in blocks if b in life.own or b in carried], captured, start, end)
        words = f"a gap of {(end - start) // MS} ms at relay {relay}"
        if is_severe(acting):
            waits.append((start, end))
            answered = min([end, *(at for at in life.times[REFUSED] if at > start)])
            since = max(b.start if b.end == NEVER else b.end for b in acting)
            if answered > since + life.join_limit + 1500 * MS + error:
                life.fail("return.late", start, words)
        elif net(start, end, spans(acting)) > LONGEST_GAP + (error if acting else 0):
            life.fail("recovery.gap", start, words)
        own = touch(life.own, captured, start, end)
        if life.fleet.run.get("masked") and not is_severe(own) and net(start, end, spans(own)) > LONGEST_GAP:
            life.fail("masked.gap", start, words)
    return waits


def check_own_keys(life: Life, restarts: list[int]) -> None:
    blocks = life.while_seated(life.blocks.of_reports)
    joined = [Block("joined", *span) for span in join(spans(blocks), 150 * MS + life.note["round_trip_us"])]
    excuses = [block for block in blocks + joined if is_severe([block])]
    for key, at in life.keys_sent.items():
        if life.pictures[0][0] < at <= life.end and not lately(excuses, at):
            if not any(at - KEY_EXCUSE <= asked <= at for asked in life.times[ASKED][1:]):
                life.fail("recovery.key", at, f"is sent {name_of(key)}")
    for at in restarts if life.fleet.run.get("masked") else []:
        if not is_severe(lately(life.own, at)):
            life.fail("masked.key", at, "its picture goes on from a key")


def check_joins(life: Life, blocks: list[Block]) -> None:
    answers = sorted([at for at, _, _ in life.pictures] + life.times[REFUSED] + [life.end])
    blocked = [block.bounded for block in blocks + life.at_relay(life.blocks.of_stream, life.note["home"])]
    for asked in life.times[ASKED]:
        answered = answers[bisect_left(answers, asked)]
        if net(asked, answered, blocked) > life.join_limit:
            life.fail("join.slow", asked, f"{(answered - asked) // MS} ms, where J is {life.join_limit // MS}")
    for at in life.times[REFUSED]:
        if not (life.fleet.run["refusals_required"] or life.fleet.run["refusals_optional"]):
            life.fail("join.refused", at, "the scenario allows no refusal")
        last = max((shown for shown, _, _ in life.pictures if shown <= at), default=0)
        if last and not touching(spans(blocks), last - 2 * SECOND, at):
            life.fail("join.evicted", at, "refused while watching")


def check_liveness(life: Life, check: str, blocks: list[Block], waits: list[Span]) -> None:
    shown = [at for at, _, _ in life.pictures]
    left_out = join([block.bounded for block in blocks] + waits)
    for resumed in [shown[0], *(end for _, end in left_out if shown[0] < end < shown[-1])]:
        first = bisect_left(shown, resumed)
        window = life.pictures[first:bisect_right(shown, shown[first] + 4 * SECOND)]
        late = [at for at, captured, _ in window if at - captured > SECOND + life.fleet.clock_error]
        is_whole = shown[first] + 4 * SECOND < life.end and not touching(spans(blocks), shown[first] + 1, window[-1][0])
        if len(late) == len(window) and is_whole:
            life.fail(f"{check}.catch_up", resumed, "not live within 4 s")
        left_out.append((resumed, max([shown[first], *late])))
    rest = without(shown[0], life.end, left_out)
    judged = [picture for a, b in rest for picture in life.pictures[bisect_right(shown, a):bisect_right(shown, b)]]
    seconds = sum(b - a for a, b in rest) / SECOND
    if seconds >= 2 and len(judged) / seconds < (28 if life.note["witness"] else 20):
        life.fail(f"{check}.frame_rate", shown[0], f"{len(judged) / seconds:.1f} a second")
    late = [at for at, captured, _ in judged if at - captured > SECOND + life.fleet.clock_error]
    if len(late) > len(judged) / 100:
        life.fail(f"{check}.delay", late[0], f"{len(late)} of {len(judged)} pictures are over 1 s late")
    for at, code, _, _, frame, is_key, _ in life.timeline:
        made = life.fleet.frames.get(frame) if code == SENT and not is_key else None
        if made and made.reference is not None and capture_of(frame) - capture_of(made.reference) >= 60:
            since = life.fleet.frames[made.reference].made
            if not touching(spans(blocks), at - 5 * SECOND, at) and not touching(spans(life.blocks.encoder), since, at):
                life.fail(f"{check}.old_reference", at, name_of(frame))


def check_seat(life: Life) -> None:
    wait = life.join_limit + 1500 * MS + life.note.get("retry_us", 4 * SECOND)
    shown = [at for at, _, _ in life.pictures]
    faults = [(b.start, b.start if b.end == NEVER else b.end) for b in life.blocks.servers]
    for start, end in join(faults, wait + 5 * SECOND):
        was_watching = bisect_left(shown, start - LONGEST_GAP) < bisect_right(shown, start)
        own = touch(life.own, start, start, end + wait)
        due = end + wait + sum(b.end - b.start for b in own)
        is_cut_short = due > life.end or due + 5 * SECOND > life.blocks.short_of_seats_from
        if not was_watching or end - start > 30 * SECOND or is_cut_short or is_severe(own):
            continue
        life.verdict.tally("seats")
        if not any(captured >= end and at <= due and not any(0 <= r - at <= 5 * SECOND for r in life.times[REFUSED])
                   for at, captured, _ in life.pictures[bisect_left(shown, end):]):
            life.fail("seats.lost", start, f"no lasting picture within {wait // MS} ms of the fault's end")


def check_timing(life: Life, restarts: list[int]) -> None:
    blocks = life.while_seated(life.blocks.of_stream)
    check_joins(life, blocks)
    if not life.pictures:
        return
    waits = check_gaps(life, blocks)
    check_own_keys(life, restarts)
    check_liveness(life, "no_hiding", blocks, waits)
    check_seat(life)
    if life.fleet.run.get("masked"):
        check_liveness(life, "masked", life.own, [wait for wait in waits if touching(spans(life.own), *wait)])
