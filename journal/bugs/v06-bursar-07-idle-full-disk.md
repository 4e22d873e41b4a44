# An idle recorder with a full disk was green

**Found by** an independent test of the operator's commands (bursar/07).

**How it showed.** A campus's only recorder had no byte left. `status` and `doctor` passed it.

**Cause.** An idle recorder writes only its ages, once a minute, and that failure was reported for one turn of the librarian, half a second. With no recordings the file was empty, and so could be written.

**Fix.** The fault stands until a write succeeds, which is tried every 2 s. The file is never empty.

**Cost.** Control prefers other recorders meanwhile. A disk that has just filled is still green until the next write, for up to a minute, and 5 s more for each thousand recordings.

**Test.** `recorder.Upkeep.AnIdleDiskThatTakesNothingIsAFaultUntilItDoes`.
