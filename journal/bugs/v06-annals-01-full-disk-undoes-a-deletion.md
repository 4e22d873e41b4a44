# A full disk undid a deletion on every recorder

**Found by** an independent test of the recorders under faults.

**How it showed.** A recorder missed a deletion in a pause, and came back with a full disk. It served the deleted part. Its next start counted as a restore, and its twin fetched 482 pictures back.

**Cause.** The ledger took the new life, and the note then failed. That failure also came before the blanking.

**Fix.** When a kept recording's life rises, the note is written first. A twin's pauses are followed even if nothing can be stored.

**Test.** `TwoRecorders.OneWhoseDiskTakesNoNote…`.
