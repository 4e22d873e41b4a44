# A relay with an old disk admitted revoked students

**Found by** a review of the design, and seen in an independent check under faults.

**How it showed.** A relay that heard neither control nor another relay in its first 2 s went by its disk.

**Cause.** The wait had a limit. A relay with an empty disk also told others that nothing was revoked.

**Fix.** A relay or a recorder admits nobody until it has heard control, a relay that has caught up, or all the relays. A relay that is behind says so in its answer, in a field that older ones pass over. After 3.5 s `/join` answers `behind`, and the page asks another relay.
`revoke` also exits 1 if control does not hear a relay or a recorder, which may still be serving.

**Test.** `OldDiskTest` in `operations.shutting_out`.

**Cost.** While control is down, a restarted relay that reaches no other stays shut. After a power cut that takes all the relays, at their fixed `fleet_listen`, where a lecture's voters were enough.

**A relay that hears only its encoders.** This was first called impossible to fix, since such a relay cannot tell the others' silence from their being down. A second reading showed that to be wrong: it has the lecture's stream, so it hears an encoder, whose agent hears control.
An encoder now asks its agent for revocations, 40 at a time, since 100,000 do not fit one message of their socket. While a relay or an encoder's agent has no word from control, it asks every server that it has heard in the last second. So a revocation takes any way that the stream can.
An encoder never tells a relay that has just started that it knows all, because `revoke` does not wait for pool hosts.

**Test.** `test_revoke_fails_while_a_relay_has_not_heard_and_the_lectures_encoder_tells_that_relay` in `operations.shutting_out`.

**Cost.** While control is out of reach, one small question and answer a second between any two servers that talk. An encoder of 0.6.0 does not answer.

**What cannot be fixed** (`cut-off-relay`). If no server on a side of a split has heard of the revocation, that side has had the very same messages as if control had died before it. The manual promises that joins then go on.
A lease would trade that promise for this one: every outage of control would close all doors. `revoke` exits 1 and names the relay, so nothing is confirmed that does not hold. `operations.open_holes` shows it.
