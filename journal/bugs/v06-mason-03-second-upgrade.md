# A second upgrade undid a deletion

**Found by** an independent test of upgrades and going back.

**How it showed.** A campus went back to 0.6.0, recorded a lecture, and deleted it while one recorder was down. After the next upgrade both recorders played it again.

**Cause.** The first upgrade had left a [ledger](v06-recording-04-restored-backup.md), which 0.6.0 does not keep up. So each note of 0.6.0 counted as a restore.

**Fix.** Such a note is the disk's own if the file `ages` lists it with no life, and the ledger does not call it deleted. It gets back the life that the ledger has, and so does a deletion that 0.6.0 made.

**Limit.** Release 0.6.0 writes `ages` once a minute, so a recording that began in its last minute still counts as restored.

**Test.** `Restore.IsNotWhatRelease060Left…`.
