# The last presenter was shown in the next lecture

**Found by** an independent test of halls.

**How it showed.** After `lecture end`, an outage of 1.5 s began the next lecture with a presenter who had never hung up. And an encoder that slept through the end showed the next class some 90 pictures of the last presenter.

**Cause.** A source counted as new whenever its pictures came back, and nothing was withheld once the next lecture had begun.

**Fix.** A source is as old as its presenter's call, whose age a copier passes on. An input that the encoder calls is new only after its server has hung up, started its stamps anew, or said that nobody publishes. A call from before the end is withheld in every phase of the next lecture, unless `lecture start` or an encoder's restart began that.

**Test.** `test_one_who_stays_on_after_the_end_begins_no_lecture_by_an_outage` in `operations.presenters`, and `plan.Plans.AnEncoderThatSleptThroughAnEndWithholdsTheLastPresenter`.

**What the first fix broke,** as a second independent test found. It withheld a standby's camera or still image for the whole of the next lecture, so now only a call is. And it took a server for ended only if FFmpeg gave no error, which missed RTMP's usual end and a killed SRT server (`input.CalledServer.*`).

**A call that the outage breaks.** A program that then called again began the next lecture. A call is now as old as the last if that fell silent with no goodbye under 5 minutes ago, it comes from the same address, and its timestamps have gone on by about the time between, or not at all (`test_one_whose_stream_carries_on_begins_no_lecture` in `operations.redial`).
At first any step up to that time would do, from any address, and an independent test showed a next presenter to nobody with that (`input.ABrokenCall.*`).

**Open: `redial-after-the-end`.** A program that starts its timestamps anew sends the very bytes that the next presenter would at the same desk, after the last had pulled the cable or killed the program. No rule can show the one and withhold the other. Going by the address was not built, since it would leave that next class dark.

**Open: `restart-after-the-end`.** An encoder takes any source for new at its start (`plan.Plans.ASourceThatOutlastsAnEndIsLeftOverAfterARestartToo`). For a copy, `is_left_over` could go by the call's age alone. That was not built: the manual gives a restart as a way to begin a lecture, and a direct call breaks with the encoder and comes anew.

**Cost.** A display or a capture card that comes back no longer begins a lecture.
