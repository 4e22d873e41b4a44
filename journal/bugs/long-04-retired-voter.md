# Retiring a relay left the encoder unable to start

**Found by** an independent test of long use.

**How it showed.** After a voter's section was removed, as the manual said, each encoder exited 2 at its next start, planned or not.

**Cause.** A guard refused any voter with no section, and the manual had no step for the voters.

**Fix.** The encoder starts while most voters have a section. It keeps the list as it is, so the key fence is the same as before the restart: dropping the voter by itself would make the two encoders' lists differ. `doctor` fails and says what to do, and the manual has the steps.

**Test.** `ConfigTest.AnEncoderStartsWithoutARetiredVoterWhileMostAreLeft`, and `operations.doctor`.

**Cost.** One mistyped voter among three or more is now caught by `doctor`, and not at the start.
