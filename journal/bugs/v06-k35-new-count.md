# A fleet that had lost every disk opened new lectures to old links

**Found by** a review of the manual.

**How it showed.** A hall counted from lecture 1 again, so a link for its old lecture 7 opened the new one, and that recording for good.

**Cause.** An id is only a stream and a number.

**Fix.** A server with an empty disk notes the time in its first plan, and stores it. Plans hand that on, and of two that are otherwise alike the older count holds, so one disk keeps it. A link for one lecture says when it was made, and is `ended` if that was over 30 s before the count began.
A recording's note has its own count's time, so a restored recording still opens to its own links.
Numbering by the clock would have broken `--lecture next`, and servers that end a lecture at once would no longer agree.

**Test.** `operations.hall_doors`.

**Links of 0.6.0** have no date. But 0.6.0 dated no count either, so such a link is older than any count that has one, and is now refused there (`TicketVerifierTest.AnUndatedLinkOpensALaterLectureOnlyOfAnUndatedCount`).

**What cannot be fixed** (`undated-link`). A hall that is upgraded before its first lecture has the same empty disks as one that has lost them, and its links for lecture 1 must go on working. A platform's token with no `iat` may have been made at any time. A fleet with no `fleet.state_dir` cannot tell a restart from a loss, and goes on as before.

**A bug of the fix,** found by an independent test: clocks that were ahead at the first start made good links `ended` later. A server now lowers a count's time that lies in its future, so a slow clock can only let old links in again. The `LectureKeeper` tests show it.
