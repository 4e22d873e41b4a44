# A whole archive is called damaged

**Found by** an independent test of [the fix that keeps a damaged archive's copy](v06-herald-09-11-kept-copy.md), which made it (`tests/finds/warden/README.md`). It is open.

**How it showed.** A recorder lost `recording.json` and a sector of `entries`. The archive was whole, and was listed as `damaged` for good (2 of 2).

**Cause.** A rebuilt note counts as damaged until the archive has each listed entry. The list has no checksum, so a spoilt one names entries that never were.

**What was tried.** Nothing, since it was found at the end of the work on 0.7.0. A checksum would tell the two apart. The fix stays, because without it the only whole copy was destroyed, and this loses no picture.

**Test.** `recorder.AWholeArchive.IsNotDamagedByTheLossOfItsNoteAndABadList` is expected to fail.
