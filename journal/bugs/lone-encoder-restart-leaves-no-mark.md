# A lone encoder's crash left no mark on the fleet page

**Found by** the work on the fleet page's past faults.

**How it showed.** Seconds after a crash that had frozen every student, all was green. A fault that cost students their picture is to stay amber for a minute.

**Cause.** Only the other encoder remembered a restart. The relays' hunger across the start was taken as explained, and then nothing was said of it.

**Fix.** A relay that is in a lecture, and was starved across the encoder's start, shows that there was an encoder before. The card says for how long it was away. `status` still exits 0.

**Test.** `DiagnosisTest.ALoneEncoderThatRestartsDuringALectureIsAmberForAMinute`. On real processes, kills with 0.1 s and 3 s before the restart were both shown.

**Limits.** A restart on purpose looks the same.
