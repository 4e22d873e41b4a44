# A live HTTP stream on its first slide ended for good at a reset

**Found by** an independent test of the inputs on real processes.

**How it showed.** A box started its coder for each client. After a reset the class was told "ended".

**Cause.** [The cure for a looping recording](in5-02-paced-recording-plays-in-a-loop.md) took an equal first picture for proof of a recording.

**Fix.** That cure is undone. A still slide in silence can equal a recording's beginning for any length of time, and a box that restarts may close as orderly as a recording's server. Losing the rest of a live lecture is worse than repeating one that was seen whole.

**Test.** `WebInput.ALiveStreamGoesOnIfItBeginsAgainWithTheSameSlide`.

**Cost.** The recording looped again, until [a cure that decides nothing by the beginning](in5-02-paced-recording-plays-in-a-loop.md).
