# A power cut just after the end left a whole recording damaged

**Found by** an independent test of recordings under random faults (usher/05).

**How it showed.** All hosts were killed 1.5 s after a lecture's end. Both recorders had every frame, yet the recording stayed `damaged`, and `export` exited 3.

**Cause.** A recorder goes on for 3 s after an end, and knew only in memory that it had been fed until then. After the power cut no relay had the lecture.

**Fix.** The note keeps the date at which the recorder heard of the end, if it was being fed and had no backlog to fetch. After a restart the recording is whole if its archive reaches to within 2 s of that date. A mere flag would have called it `ready` though its last seconds had never reached the disk.

**Cost.** One more write of the note. A cut before that write, in the first second after the end, still gives `damaged`: that disk looks like one of a recorder that died before the end.

**Tests.** `recorder.PowerCutAfterTheEnd.*`. The one for that first second is expected to fail.
