# Two encoders got different SRT latencies, so a takeover played part of the lecture again

**Found by** an independent test of the inputs on real processes.

**How it showed.** One lost packet of a relay's handshake gave one encoder 1.3 s and the other 120 ms. A standby 100 ms from the relay was 0.4 s behind with no loss.

**Cause.** Each encoder fitted the latency by itself, and counted the 250 ms before a repeated request as distance.

**Fix.** A relay's copy is not fitted, so both encoders have the default, or what their `input` sets. For any other call, a lost second request no longer counts: a caller that is really so far away repeats its first request meanwhile.

**Test.** `SrtLatencies.AreTheSameForARelaysCopiesToANearAndAFarEncoder`. The lost request was tried on real processes only, and gave 120 ms.

**Cost.** A far encoder on a lossy link from the relay needs a latency in both encoders' `input`, as in 0.4.0. A lost answer to the first request still gives over a second, since a far caller looks the same.

**Open: `srt-latencies-differ`.** A presenter who calls each encoder directly is still fitted twice. The encoders would have to agree before either answers, which was not built. To fit nothing beside a standby would damage the picture of every far presenter, which is worse.
