# The repeat of a refused request was carried out

**Found by** an independent test of control and the operator's tools.

**How it showed.** A booking with an `Idempotency-Key` got 409. Once the lecture in its way was gone, a copy of it got 200.

**Cause.** A refusal undid the transaction in which its answer would have been stored.

**Fix.** It is stored in a transaction of its own.

**Test.** `test_the_repeat_of_a_refused_request_is_refused` in `operations.kept_changes`, which fails without the fix.

**Cost.** One write for each such refusal.
