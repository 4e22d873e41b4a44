# A still screen read as a slower host, and seats return slowly (the second is open)

**Found by** [traces of a full relay](../relay-rounds.md#what-holds-the-seats-back) (K14, K13).

**How it showed.** In `one-relay.json` a relay fell from 728 seats to 631 when the screen stood still, though it was then only 0.29 busy.

**Cause.** The gauge held a viewer's cost and a byte's in a fixed proportion: 250 µs to 1 ns. This host had 341 to 0.89, and an earlier trace about 300 to 0.4. On a host whose bytes are dear the mistake is the other way round, and a still screen lets in more than a film can be sent to: 135% of the core, on the tests' model.

**Fix.** `ByteBias` learns from each change of the screen how the readings depend on the share of bytes, and each reading is carried to the cap along that slope. On the real relay the seats then rose through the still screen, from 618 to 717, in one run.
New constants were the plan. We dropped it, since they would fit loopback, and overfill a host whose card cannot split batches.

**Tests.** `CpuGauge.AStillScreenTakesNoSeatsFromAHostWhoseBytesAreCheap` and `.AStillScreenLetsNoCrowdOntoAHostWhoseBytesAreDear`. Both failed on the old gauge.

**Cost.** None was seen. The slope is not kept across a restart, and is learnt only by a relay that is over 40% full.

## Open: `seats-return-slowly`

A busy relay still gives seats back at about 2% a second. A rush of handshakes and keys is a slow spell too: it kept the thread up to 0.9 busy. So `one-relay.json` still fails check 7, with 330 refusals before and 382 after, on a shared machine. By its costs there, the thread had about 930 seats for the 1,000.

**Tried and undone.** The figure was made to fall to the gloomiest reading of the last 8 s. On the model, 90% of the seats were back 10 s after a slow spell, against 80%. But joiners had been refused by then, and `thin-uplinks` had a gap of 540 ms on its saved seed. We found no fault of the gauge in that run, and [that scenario is near its limit](v06-k12-overload-spreads.md).
A first quick second looks the same whether a spell has ended or a neighbour only pauses, and seats that are given cannot be taken back. So some wait must stay.

The test is `CpuGaugeWithWaste.HasItsSeatsBackTenSecondsAfterASlowSpell`, expected to fail.

**`three-hosts.json`** was not run again, since its trial needs about 20 quiet cores. By [the last measurement](../relay-rounds.md), its refusals are right for that CPU.
