# A deletion in a pause was misplaced, or lost with its recorder

**Found by** an independent test of [the fix that keeps such a deletion](v06-bursar-01-deletion-in-a-pause-undone.md) (sacrist/01, 02 and 04).

**How it showed.** One recorder missed the deletion. If the other's clock was fast, what came after the deletion was erased too. If it was slow, or that recorder was replaced, the recording came back.

**Cause.** Two clocks are compared by the entries that both archives have, and a blank one has none. And an expired note reached only recorders that had the recording.

**Fix.** For a blank archive, the two notes' leads over the campus's time serve. Before it fetches what came later, it takes the deletion as the other has placed it. A recorder that never had the recording takes the expired note too, if that has a deletion.

**What remains,** by reading. An archive that is not blank, and shares no epoch, is still taken to have the same clock.

**Tests.** `DeletedInAPause.OnA…Clock…` and `IsPassedOnByOneThatNeverHadIt`.
