# A browser's sound by WHIP was lost after a long time with no microphone

**Found by** an independent test of presenting. After 12 s with none, 12 s more were missing from the recording.

**Cause.** The browser's stamps stand still meanwhile. Until its next report put that right, the sound was stamped 12 s behind the pictures.

**Fix.** Sound that comes after a pause of over 1.5 s, which its stamps do not count, is moved on at once. A shorter one may be the network's, and still waits for the report. So does one in which the ingest host stood still.

**Test.** `ingest.AWhipCallsSound.NeedsNoReportAfterALongPause`. The find's recording has all 26 s.
