"""Good links open their own lecture until it ends, and revoked ones open nothing."""

from math import inf

from hearing import Hearing
from hosts import DATABASE, ROLES, role_of
from network import CLIENTS
from record import Entry, Record

CONTROL = [DATABASE, *ROLES["control"]]
NEWS_S = 3  # hosts report twice a second, and ask each other every second
STEERING_S = 10  # a takeover takes 3 s, and the new host may listen for 5
IN_FLIGHT_S = 0.25


def known_by(record: Record, hosts: list[str], order: Entry, wait_s: float) -> float:
    """The end of the first `wait_s` after `order` in which none of `hosts` had a fault."""
    at: float = order["at"]
    while later := [each["at"] for each in record.faults(hosts, at, at + wait_s) if each["at"] > at]:
        at = max(later)
    return at + wait_s


def is_done(order: Entry) -> bool:
    """The command also exits 1 for a host that is lost, which must obey all the same once it is back."""
    is_only_lost = "does not hear" in order["output"] and "has not reached" not in order["output"]
    return bool(order["code"] == 0 or is_only_lost)


def shut_by(record: Record, host: str, order: Entry) -> float:
    """A host that was paused or cut off has a moment to hear of it. One that starts has none."""
    wait_s = 0 if role_of(host) == "relay" else NEWS_S
    span = order["sent"] - NEWS_S, order["at"] + wait_s
    faults = record.faults([host], *span)
    # A split is noted for one of its sides only.
    if f"does not hear {host}," in order["output"]:
        faults += [each for each in record.faults(ROLES["control"], *span) if host in each["peers"]
                   and CLIENTS not in each["peers"]]
    away = [each["at"] + NEWS_S for each in faults if each["how"] in ("pause", "cut")]
    return float(max([order["at"] + wait_s, *away]))


def check_revocations(hearing: Hearing, record: Record) -> None:
    orders, undoings = ({each["who"]: each for each in record.all(what)} for what in ("revoke", "undo"))
    bookings = {each["answer"].get("lecture"): each for each in record.all("open")}
    for door in record.all("door"):
        order, undoing = orders.get(door["who"]), undoings.get(door["who"])
        if not door["status"]:
            continue
        if not order or door["at"] < order["sent"]:
            is_early = door["answer"].get("code") == "not_yet_valid" and door["sent"] < known_by(
                record, [door["host"], *CONTROL], bookings[door["lecture"]], STEERING_S)
            hearing.expect_of("access.good_link", is_early or door["status"] not in (401, 403, 404, 429), door)
        elif undoing and undoing["sent"] < door["at"]:
            if is_done(undoing) and door["sent"] > known_by(record, [door["host"], *CONTROL], undoing, NEWS_S):
                hearing.expect_of("access.undone", door["status"] != 403, door)
        elif is_done(order) and door["sent"] > shut_by(record, door["host"], order):
            hearing.expect_of(f"access.revoked_at_{role_of(door['host'])}", door["status"] != 200, door)
    for seat in record.all("seat"):
        if seat["frames"] and (order := orders.get(seat["who"])) and is_done(order):
            due = shut_by(record, seat["host"], order) + IN_FLIGHT_S
            if due < undoings.get(seat["who"], {}).get("sent", inf):
                hearing.expect("access.unseated", seat["last_frame"] < due, order["at"],
                               f"{seat['who']} watches at {seat['host']} {seat['last_frame'] - order['at']:.1f} s more")
    for who, page in {each["who"]: each for each in record.all("page")}.items():
        if who in orders and is_done(orders[who]):
            hearing.expect("access.page_told", "ticketRevoked" in page["states"], orders[who]["at"], page["states"])


def check_ends(hearing: Hearing, record: Record) -> None:
    hours = {each["answer"].get("lecture"): each.get("until", inf) for each in record.all("open")}
    asked = {each["lecture"]: each["sent"] for each in reversed(record.all("end"))}
    ended = {each["lecture"]: each["at"] for each in record.all("end", status=200)}
    for door in record.all("door"):
        if role_of(door["host"]) != "relay" or not door["status"]:
            continue
        lecture, answer = door["lecture"], door["answer"]
        is_over = door["status"] == 410 or answer.get("ended", False)
        if door["status"] == 200:
            hearing.expect_of("lecture.own", answer.get("lecture") == lecture, door)
        end = {"at": min(hours[lecture], ended.get(lecture, inf))}
        if door["at"] < min(hours[lecture], asked.get(lecture, inf)):
            hearing.expect_of("lecture.no_early_end", not is_over, door)
        elif door["sent"] > known_by(record, [door["host"], *CONTROL], end, STEERING_S):
            hearing.expect_of("lecture.stays_ended", is_over or door["status"] != 200, door)


def check(hearing: Hearing, record: Record) -> None:
    check_revocations(hearing, record)
    check_ends(hearing, record)
