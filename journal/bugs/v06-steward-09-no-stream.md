# A recording that had lost its note opened to nobody

**Found by** an independent test of the operator's tools, whose backup lacked `recording.json`.

**Cause.** With new disks, no ledger and no twin had the stream's name.

**Fix.** A lecture's id is made from that name, so the recorder goes by the id. The title stays lost.

**Test.** `Restore.WithNoNote…`.
