# A copy that outlives its note and archive is of 1970

**Found by** an independent test of [the fix that keeps such a copy](v06-herald-09-11-kept-copy.md) (warden/04). It is open.

**How it showed.** A lone recorder lost `recording.json` and `1.hfa`. The whole copy was listed under 1970. A campus played it, but in a hall its class's link opened nothing. No other class's link did.

**Cause.** A rebuilt note takes its dates from the archive's entries, and a hall's links are judged by those dates.

**What was tried.** Nothing. The copy's seal or the ledger would have to hold the dates, and that change of a format came too late for 0.7.0. Before that fix the class got nothing either.

**Test.** `recorder.SoundCopy.KeepsItsDatesWithNeitherNoteNorArchive` is expected to fail.
