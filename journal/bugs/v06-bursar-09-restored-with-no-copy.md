# A recording that was restored with no copy was called ready

**Found by** an independent test of backups and restores (bursar/09).

**How it showed.** A folder was restored without `copy-N`, as the manual allows. It was listed as `ready` and offered, but gave 404 until the scrubber reached it, at 17 hours a terabyte.

**Cause.** Only the scrubber compared a note with its copy.

**Fix.** At its start a recorder doubts each whole copy that has no playlist. The recording is then `coding`, and is not offered there until the new copy is served.

**Not chosen.** To doubt a copy whenever a request finds a file missing. A disk that is unmounted for a moment would then cost a damaged archive its only sound copy.

**Cost.** One more `stat` for each recording at a start.

**Test.** `recorder.Restore.WithNoCopyIsNeitherReadyNorOfferedUntilThatIsMadeAgain`.
