# Two encoders got different SRT latencies, so a takeover played part of the lecture again

**Found by** an independent test of the inputs on real processes.

**How it showed.** One lost packet of a relay's handshake gave one encoder 1.3 s and the other 120 ms. A standby 100 ms from the relay was 0.4 s behind with no loss.

**Cause.** Each encoder fitted the latency by itself, and counted the 250 ms before a repeated request as distance.

**Fix.** A relay's copy is not fitted, so both encoders have the default, or what their `input` sets. For any other call, a lost second request no longer counts: a caller that is really so far away repeats its first request meanwhile.

**Test.** `SrtLatencies.AreTheSameForARelaysCopiesToANearAndAFarEncoder`. The lost request was tried on real processes only, and gave 120 ms.

**Cost.** A far encoder on a lossy link from the relay needs a latency in both encoders' `input`, as in 0.4.0. A lost answer to the first request still gives over a second, since a far caller looks the same.

## A presenter who calls each encoder directly

Such a presenter was still fitted twice. The encoders cannot compare their links before either answers, and to fit nothing would damage a far presenter's picture.
So an encoder that is one of two takes a fixed 500 ms, as a listener and as a caller. That fits a round trip of 100 ms, and the log names a larger value if the link needs it.

**Tests.** `SrtLatencies.*`, and `test_two_encoders_give_a_presenter_one_latency_however_far_they_are` in `tests/operations/standby_input_test.py`.

**Cost.** A near presenter who calls a pair directly is 380 ms later than in 0.4.0, unless both `input`s set a latency. The encoders still differ by the difference of the two one-way trips.
