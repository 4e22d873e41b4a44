# One failed call hung `relay.input` until a restart

**Found by** an independent test of the inputs.

**How it showed.** The presenter's program crashed, and its next attempt connected and hung up while the relay still held the dead call. From then on a thread of the relay
spun at 100% of a core, and no presenter got in.

**Cause.** The second caller waited unread. libsrt collects a broken socket after about 2 s and takes it out of its poll, after which each wait on that poll fails at once.
`SrtSocket::is_ready_within` took the failure for "nothing yet", so the call never ended. An encoder had the same flaw, but its limit on opening a stream freed it after 10 s.

**Fix.** A failed wait counts as ready, so the read that follows reports the error. That is the one place where any SRT socket is waited on, so it also covers the relay's calls to the encoders.

**Test.** `operations.presenters`, `test_a_call_that_ends_while_it_waits_holds_up_nobody`. On 0.4.0 the second call never ends.

**Cost.** None.
