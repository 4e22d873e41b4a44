# A relay that is parted from the catalogue admits revoked students (open)

**Found by** an independent test of revocations (`tests/finds/screen/02` and `06`).

| how it shows | cause, by reading |
|---|---|
| A relay that reaches only a control host with no database misses revocations and their undoing. So does 0.6.0. | That host still answers, so the relay asks no other server. |
| After cut-off relays restart, a revoked student is offered the recording again. | What a relay learns through an encoder is not stored. |

`revoke` exits 1 in both. No fix has been tried, and only those scripts show them.
