# A relay's stored transcript put private captions on the record

**Found by** an independent test of recordings across restarts. Both came with [the stored transcript](v06-ledger-11-k5-transcript-is-lost.md).

**How it showed.** A relay restarted with a clock that was 20 s fast, or after it had stalled over a pause's end. A recorder that read its transcript then recorded and served a private caption.

**Cause.** A stored line was dated by the relay's own clock, and only once. So the [correction of a line that had waited](v06-doors-05-caption-that-waited.md) never reached the disk.

**Fix.** Lines are stored by the campus's time, which also dates pauses, and again when a date has moved by 0.1 s. Unless a lecture has been recorded throughout, a restarted relay gives its stored lines out only once control has told it the time.

**What failed.** At first only a lecture whose recording had been switched waited. A second independent test (warden/02) had the relay miss that switch, and return with a slow clock: both recorders served a private line.

**Not chosen.** The source's clock does not outlast a power cut, which is what the file is for.

**Cost.** If every relay restarts while control is down, or while its machines do not agree on the time, such a lecture's earlier transcript is missing until then. Other relays supply it otherwise. The file has one more field.

**Limits.** A relay that has never been told the time stores by its own clock. One that crashes within a second of a stall's end has the late date.

**Tests.** `StoredTranscript.*`, and `OnACampus` in `operations.transcript`.
