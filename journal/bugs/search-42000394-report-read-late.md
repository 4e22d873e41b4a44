# A declaration counted members that their relay had dropped, from a report that was read late

**Found by** the fault search, in seed 42000394 of `--wide` (`membership.no_key`). 0.4.0 passes that file.

**How it showed.** A lossy relay was last heard at 8.01 s, and was paused. At 9.47 s it carried its members into a new session at the encoder, which had just been paused too. With no answer, it dropped them at 9.78 s, and that word was lost.
The encoder read the first reports at 10.12 s, and counted the members at 10.31 s.

**Cause.** Only the relay kept the limit of 1.7 s for carrying members over. A report could not be called back once it was sent, and the new parent knows nothing of the last session.

**Fix.** Reports that count anyone hold no frames until the new parent has confirmed one in time, so no declaration can rest on them. The same kind: a confirmation that came after the limit, but before the next review, passed as in time. It no longer does.

Our first try emptied the reports of a relay with only guests too. Behind a lossy link one of those held the common frame back until every member in the fleet was demoted.

**Test.** `Search/Found.StaysFixed` with `carried_over_and_read_late`.

**Cost.** After a change of parent or leader, the common frame waits for one more report, about 105 ms.
