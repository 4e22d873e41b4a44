"""Each recorder ends with all that students got, and with nothing that was deleted."""

from hearing import Hearing
from hosts import ROLES
from record import Record

RECORDERS = ROLES["recorder"]
UNSYNCED_S = 1


def was_unrecorded(record: Record, at: float) -> bool:
    return all(record.faults([host], at - UNSYNCED_S, at + UNSYNCED_S) for host in RECORDERS)


def check_archive(hearing: Hearing, record: Record, host: str, lecture: str) -> None:
    archives, viewers = record.all("archive", host=host, lecture=lecture), record.all("viewer", lecture=lecture)
    held, numbers = ({each for archive in archives for each in archive[part]} for part in ("held", "sound_numbers"))
    # Two leaders may each code the same 20 ms, and either packet will do.
    held |= {checksum for viewer in viewers for at, checksum, number in viewer["played"]
             if checksum not in held and number in numbers and record.faults(ROLES["agent"], at - 1, at)}
    got = {rule: {checksum: at for viewer in viewers for at, checksum, _ in viewer[event]}
           for rule, event in (("pictures", "displayed"), ("sound", "played"))}
    got["captions"] = {each["body"]: each["at"] for each in record.all("caption", lecture=lecture, status=202)}
    for rule, things in got.items():
        for thing, at in things.items():
            if thing in held or not was_unrecorded(record, at):
                hearing.expect(f"recording.{rule}", thing in held, at, f"{host} lacks {thing} of {lecture}")
    served = {line for each in record.all("subtitles", host=host, lecture=lecture, status=200)
              for line in each["answer"]["text"].splitlines()}
    for text in held & set(got["captions"]):
        hearing.expect("recording.served", text in served, got["captions"][text], f"the copy at {host} lacks {text}")


def check(hearing: Hearing, record: Record) -> None:
    for host in RECORDERS:
        for lecture in {each["lecture"] for each in record.all("caption")}:
            check_archive(hearing, record, host, lecture)
    for order in record.all("delete", code=0):
        hearing.expect_of("recording.stays_deleted",
                          not any(each["held"] for each in record.all("archive", lecture=order["lecture"])), order)
