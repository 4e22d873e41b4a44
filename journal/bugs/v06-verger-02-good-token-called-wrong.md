# A relay that is behind calls a good caption token wrong

**Found by** an independent check of clients' records (verger/02).

**How it showed.** While control was down, a relay started with an empty disk. It answered a lecture's token with 401 in 2 runs of 2, where `/join` gave 503. By reading, a running `holdfast caption` turns to another relay, but one that starts there gives up.

**Cause.** A token that opens no known lecture goes to the front desk, also while the relay has no bulletin.

**Fix.** A post whose token opens no known lecture gets 503 while the relay has no bulletin. So it does while a relay that has just started holds its viewers back, since its disk may be old.

**Test.** `Switchboard.CallsNoCaptionTokenWrongBeforeItHasABulletin`.

**Cost.** A wrong token gets 503 there too. A `holdfast caption` that starts at such a relay knows no other, so it still exits, now with the true cause.
