# `drain` misread how a relay ended

**Found by** an independent test of the operator's tools.

**How it showed.** With no encoder, a relay left at once as it should, and `drain` spoke of a crash. A relay that hung just after emptying was said to have stopped.

**Cause.** The command guessed the end from the viewers and the time left, and took any failed call for an exit.

**Fix.** A relay's status says whether it has drained. A call that goes unanswered for seconds is no exit.

**Test.** `operations.commands`, `test_a_drain_with_no_encoder_is_no_crash` and `test_a_relay_that_hangs_once_it_is_empty_has_not_stopped`.

**Cost.** None.
