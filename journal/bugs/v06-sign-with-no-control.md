# The presenter read "Recording" while control and the recorders were down

It was a known issue, found by reading.

**Cause.** The sign came from the bulletin, which only control changes.

**Fix.** When no control host is ready, the ingest host asks the lecture's recorders each second whether they are fed and write. A recorder of 0.6.0 counts as keeping it if it answers at all.

**Cost.** Ingest hosts must reach the recorders' TCP port 7405, or the sign says "No recorder" while control is down. They ask control once a second for each recorded lecture whose page is open.

**Test.** `operations.recorder_back`.
