# The demo's fleet page did not recover

**Found by** an independent test of the operator's tools.

**How it showed.** Reloaded while no encoder ran, it said so for good.

**Cause.** The page's own files come from the leader, and the error had no refresh.

**Fix.** The error reloads itself each second.

**Test.** `Demo.APageThatIsOpenedWithNoEncoderAsksAgain`.

**Cost.** None.
