# A note was believed, whatever the folder held

An independent test of the recorders found it, and a review of the design the lost note. The project knew that damage went unnoticed.

**How it showed.** A recording with no copy was `ready`. Damaged bytes were never fetched again. A folder with no note was passed over in silence.

**Cause.** Nothing read an ended recording again.

**Fix.** A thread reads each archive after a start, when its files have changed, and weekly, at up to 16 MB/s, and checks that the copy's files are there. A lost note is rebuilt from the ledger and the archive. A damaged head no longer hides its file. A folder that cannot be opened is the host's fault. A second test cut a segment short, which went unseen, so a finished copy now has a checksum. Those of 0.6.0 have none.

**Tests.** `Upkeep.*` and `operations.second_copies`.
