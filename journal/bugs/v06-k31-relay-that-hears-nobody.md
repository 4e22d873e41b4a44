# A relay with an old disk admitted revoked students

**Found by** a review of the design, and seen in an independent check under faults.

**How it showed.** A relay that heard neither control nor another relay in its first 2 s went by its disk.

**Cause.** The wait had a limit. A relay with an empty disk also told others that nothing was revoked.

**Fix.** A relay or a recorder admits nobody until it has heard control, a relay that has caught up, or all the relays. A relay that is behind says so in its answer, in a field that older ones pass over. After 3.5 s `/join` answers `behind`, and the page asks another relay.
`revoke` also exits 1 if control does not hear a relay or a recorder, which may still be serving.

**Test.** `OldDiskTest` in `operations.shutting_out`.

**Cost.** While control is down, a restarted relay that reaches no other stays shut. After a power cut that takes all the relays, at their fixed `fleet_listen`, where a lecture's voters were enough.

**What remains.** A running relay that is cut off from control and from every other relay cannot tell that from their being down, in which case it must go on. It admits the student until it hears one of them, and `revoke` does not confirm meanwhile.
Refusing after some silence would shut out the students of the last relay that lives. `operations.open_holes` shows it, marked `cut-off-relay`.
