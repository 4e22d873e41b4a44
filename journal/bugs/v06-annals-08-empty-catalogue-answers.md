# An emptied catalogue answered before the hosts had handed their bulletins back

**Found by** an independent test of the recorders.

**How it showed.** Clients that were repeating their requests got 404 for the end of an open lecture, 409 for its change, and 200 for an undo that did nothing.

**Cause.** Changes waited for the listed hosts, and an empty catalogue lists none.

**Fix.** While it has no bulletin, requests wait, for up to 2 s from the first that the process gets.

**Test.** `test_an_emptied_catalogue_gives_no_answer_before…` in `operations.kept_changes`.

**What remains.** If no host calls within that time, control cannot tell the loss of its disk from a new campus. If only the database is lost it could, by `control.clock` or by having run before, but does not: that is open, and has not been tried. To answer 503 until every host of its file has reported would let one host that is not yet installed block a new campus's first booking.
`test_an_emptied_catalogue_does_not_deny_an_open_lecture…` shows it (`empty-catalogue`).
