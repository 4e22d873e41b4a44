# A relay that is behind calls a good caption token wrong

**Found by** an independent check of clients' records (verger/02). It is open.

**How it showed.** While control was down, a relay started with an empty disk. It answered a lecture's token with 401 in 2 runs of 2, where `/join` gave 503. By reading, a running `holdfast caption` turns to another relay, but one that starts there gives up.

**Cause.** A token that opens no known lecture goes to the front desk, also while the relay has no bulletin.

**What was tried.** No fix, for want of time. It could answer 503 until it has one.

**Test.** `Switchboard.CallsNoCaptionTokenWrongBeforeItHasABulletin` is expected to fail.
