# A student's page did not go on by its pass

**Found by** an independent test of access, and one of the clients.

**How it showed.** A student who came from a platform before the lecture opened was promised a start, and then found the link expired. One who reloaded with an expired token lost the timeline. One who reloaded the last lecture's tab was told for good that it had ended.

**Cause.** With no lecture open, a relay gave no pass. The page asked recorders only with the link, and took any refusal of the link after an ended pass for the end.

**Fix.** A platform's token gets a pass that names no lecture. A relay exchanges it for that of the open lecture, with the same expiry, and recorders give it nothing. Links get none, since their times say which lectures they are for. The page asks a recorder with the pass if the link is refused, and waits if the link is only early.

**Test.** `operations.campus_doors`, `browser.passes`, and `TicketVerifierTest.AStudentWhoComesEarlyFromAPlatformGetsAPassToWaitWith`.

**What failed.** A second independent test kept that pass, and opened the stream's next lecture too. Ending it with any lecture that began after it was given missed one which is booked later with an earlier start. It now names the stream's last lecture that had ended, and is spent once a later one has. For that the bulletin lists an end for 25 hours, and the pass lasts 24 at most. The same test found that a token for a later lecture got no pass while another was on.

**What remains.** A student who comes more than `access.visit_hours` early must come from the platform again.
