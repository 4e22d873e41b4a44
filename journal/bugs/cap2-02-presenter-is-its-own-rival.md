# A presenter who started again at another relay was turned away as its own rival

**Found by** an independent test of the fix of [connectors/05](connectors-05-second-presenter-at-another-relay.md), which caused it. It was never released.

**How it showed.** With an SRT latency of 400 ms, a program that was killed and at once called the other relay was hung up on, 10 times of 10.

**Cause.** The first relay was still passing on what its buffer held, so the encoders saw the old call sending after the new one had come. That refusal had become final.

**Fix.** A relay dials the encoders when it has the first bytes, and not when it is called. Those bytes wait out the same latency, so the old call has drained by then.

**Test.** `operations.presenters`, `test_one_who_starts_again_at_another_relay_is_no_rival_to_its_last_call`.

**Limit.** A presenter who also cuts its latency by more than the time of its restart can still be turned away once.

**Cost.** The first picture is later by the handshake with the encoder, two round trips.
