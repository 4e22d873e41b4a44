# `revoke` was confirmed before a relay had applied it

**Found by** a review of the design (R3), and shown by `revoke_at_a_stopped_loop` in `tests/finds/review`.

**How it showed.** With a relay's main thread stopped just before, `revoke` exited 0.

**Cause.** The thread that fetches bulletins reported their revocations as soon as it had them. Only the loop puts them in force, while other threads answer `/join`.

**Fix.** A report says whether the loop has yet to take them, and `revoke` waits for that.

**Test.** `test_a_relay_whose_loop_alone_stands_still_is_down` in `operations.hosts_health`.
