# The relay hung up on the only presenter

**Found by** an independent test of the fix of [connectors/04](connectors-04-silent-caller-locks-relay-input.md), which caused it. It was never released.

**How it showed.** A stall of 3.8 s on the presenter's link, which SRT outlasts, ended the call. So did a restart of both encoders under a still screen with no sound. 0.4.0 carried on in both.

**Cause.** The relay ended any silent call that no encoder held. That copied what an encoder does, but a relay can put the same call through again, so hanging up gained nothing.

**Fix.** It hangs up only when another caller is waiting.

**Test.** `operations.presenters`, `test_one_who_sends_nothing_is_kept_while_nobody_else_calls`.

**Cost.** None.
