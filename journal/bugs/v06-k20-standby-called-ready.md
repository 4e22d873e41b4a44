# A standby was called ready when its link would fail (K20, partly open)

**Found by** the project's own records.

**How it showed.** A standby whose link turned thin after its trial stayed ready for the whole lecture. So does one behind a shaper with a large burst.

**Cause.** The trial ran again only when the stream grew. And it lasts a second.

**Fix.** A proof lasts 5 minutes (`TrialTest.ALinkThatTurnsThinAfterItsTrialIsFound`).

**A wrong argument.** That any trial is passed by some bucket was first taken to mean that nothing could be done. A second reader saw that it need only outlast the buckets that people set.

**Second fix.** A trial that has passed its 16 trains goes on to 112. Six slow ones in a row fail it, and from then on only a whole trial counts. The standby is still ready after the first second, so no start or upgrade waits longer.
Five seconds of trains would fill a narrow link that the leader shares. So the later trains ask for the width of both, and if the link lacks that, four more at the plain need end the trial.

**Tests.** `TrialTest.AShaperWithABurstOfSeconds…`, `ALargeBucketThatIsNearlyWideEnough…`, which has far policers too, and `StaysShortOnALinkWithNoRoom…`.

**Third fix.** `operations.thin_links` failed now and then, with a standby called ready on 2 Mbit/s behind a bucket of only 128 kB. The test was right.
A train for one relay is a run of equal datagrams, which the socket hands to the kernel as one packet. A shaper holds that packet back whole, and then all of it arrives at once, so each train seemed fast.
Trains for several relays take turns and never form such a run. But a standby begins its trial with the relays that it has heard so far, which may be one. With a fleet of one relay the wrong verdict came at the first try, both times.
Now each datagram of a train is a byte longer than the last, so neither end's kernel joins them. The tests in simulated time have no kernel, and could not show this.

**Still open** (`standby-behind-a-large-bucket`). The trial sends over 7 s of the leader's traffic, and a larger bucket passes all of it. So does a smaller one in front of a line that is itself under twice the need.

**Cost.** Every 5 minutes, a standby on a wide link sends for 6 s a quarter more than a leader does.
