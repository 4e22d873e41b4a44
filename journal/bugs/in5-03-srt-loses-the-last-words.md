# When an SRT presenter stopped, the last second or two never reached the class

**Found by** an independent test of the inputs on real processes.

**How it showed.** At a round trip of 300 ms, 1.5 s were lost. Before the latency was fitted it was 0.12 s.

**Cause.** Once the peer has hung up, libsrt fails a read unless a packet is due, and that failure ended the call.

**Fix.** The call is read on while libsrt holds packets, for up to its latency.

**Test.** `Srt.PlaysWhatItStillHoldsWhenThePresenterStops`.

**Cost.** The next presenter is answered up to one latency later.
