# A relay that was parted from the catalogue admitted revoked students

**Found by** an independent test of revocations (`tests/finds/screen/02` and `06`). `revoke` exited 1 in both.

## A control host with no database

**How it showed.** A relay reached only that one of two control hosts. It missed revocations and their undoing, though it heard all other relays. So does 0.6.0.

**Cause.** A server asks others only while no control host answers, and this one did.

**Fix.** A control host that has not read its database for 3 s says so in each answer, with `X-Holdfast-Stale`. No host takes such an answer as proof that it is up to date. So a relay, an ingest host and an agent's encoders ask other servers, and a relay that starts also fetches their bulletin.

Recorders already got 503 for this. That was not extended to the rest, since the answer also carries the campus's time, and a relay that hears nothing begins to end lectures by itself. To ask all the time would need no flag, but costs each encoder a message a second for every relay.

**Tests.** `ControlLink.IsNotCurrentByAControlHostThatCannotReadItsDatabase`, and `test_a_database_that_takes_no_writes_shows_while_nothing_is_due` in `operations.kept_changes`.

**Cost.** While the database fails, a relay that starts stays shut until it has heard another that is not behind, or all the relays, as when control is down. A control host of 0.6.0 does not send the header.

## A restart

**How it showed.** Cut-off relays and a recorder learned of a revocation from the encoders. They restarted after the lecture, and offered the student its recording.

**Cause.** What came from other servers was kept only in memory, and relays that had all forgotten it vouched for each other.

**Fix.** A relay, a recorder or an ingest host that learns something in that way stores all the campus's revocations in `HOST.revocations`. The news alone would leave a gap beside an older bulletin, since a server asks only for what follows its newest stamp.

The file goes once control is heard again. Otherwise a revocation that control had lost for good would be in no list, and nothing could undo it. It counts only beside a stored bulletin of the same campus.

**Tests.** `StoredRevocations.*`, and `test_revoke_fails_while_a_relay_has_not_heard_and_the_lectures_encoder_tells_that_relay` in `operations.shutting_out`.

**Cost.** One more file while control is away. A revocation holds at once and is stored just afterwards, so a crash between the two still loses it.
