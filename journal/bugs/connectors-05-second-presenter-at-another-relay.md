# A second presenter at another relay was never hung up on, and took the class over

**Found by** an independent test of the inputs.

**How it showed.** With `input` on two relays, a second presenter called the other one. That relay called the encoders three times a second for as long as the call lasted. When the
instructor pressed Stop and Start, the class got the other person's screen. The encoders' log named only the relays.

**Cause.** A relay could not tell an encoder's hanging up on a rival from its restart, so it dialled again, and nothing went back to the presenter.

**Fix.** Each copy has a name in SRT's stream id, which also gives the presenter's address for the log. An encoder remembers the names that it has turned away, and refuses them with
the reason "conflict" when they dial again. The relay then hangs up on its presenter. One encoder's refusal ends a call that is under 3 s old, so two new presenters cannot end up with one
encoder each. An older call ends only if no encoder holds it, so a stranger who reaches a restarted encoder first cannot end the lecture.

A refusal now ends a call for good, so it must not be given by mistake. The encoder used to turn a caller away when it next *read* bytes of the present call, which can be a whole SRT latency
older than that call's end. It now does so only when a packet *arrives* after the rival has called.

**Not taken.** Refusing in the listen callback while the present call is sending. That runs before the passphrase is checked, so any stranger would be logged as a presenter. Guessing from
how soon the encoder hung up: with a still screen the verdict can come at any time.

**Test.** `operations.presenters`, `test_a_second_one_at_another_relay_is_hung_up_on`. On 0.4.0 that presenter is never hung up on.

**Limit.** All presenters share one passphrase. One whose program calls again by itself gets in if it happens to call while the instructor is away, through a relay as directly.

**Cost.** The presenter's address crosses from the relay to the encoder in the clear, in SRT's handshake.
