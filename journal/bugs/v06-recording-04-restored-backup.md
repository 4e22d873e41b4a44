# A restored backup was erased

An independent test of the recorders found it.

**How it showed.** Seconds after the restart the twin's deletion, or the old age, erased it again.

**Cause.** A deletion had no version, and a restore looked like a missed deletion.

**Fix.** Each deletion and restore raises the note's `life`, and the highest holds. A ledger beside the folders says what the recorder left in each, so one that differs was put there by hand. Files' dates would not do: a move to a larger disk changes them too.
Every recorder keeps every deletion's note. A whole `dir` that is restored with its ledger is still an old disk, and follows the deletions since.

**Tests.** `Restore.*` and `operations.second_copies`.
