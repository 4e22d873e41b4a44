# encoders/01: a standby showed the last screen of an earlier lecture

**Found by** an independent test of the encoders.

**How it showed.** The standby's presenter had left hours before. At a takeover, today's class was sent that presenter's last screen under new capture times.

**Cause.** A source that has lost its sender repeats its last picture, and a new leader began its term on any capture.

**Fix.** `Source::live_since()` is the time of the first capture since the sender last came, and a term begins on no earlier one. Asking only whether the source is live would not do:
a standby keeps 400 ms of captures, and those are still repeats when its sender has just come back.

**Test.** `Sources.AStandbyNeverShowsWhatItsOwnSourceLeft` and `AStandbyTakesOverAtOnceWhenItsSourceComes` in `tests/lab/sim/sources_test.cpp`, and `Av1Source.IsLiveOnlySinceTheFirstPictureOfItsNewestSender`.
The simulator's source aborts on such a picture, which the unfixed encoder did in both.

**What went wrong first.** The input's thread can lose its sender between two captures of one poll. The producer then passed over the second and encoded the first, which a source does not allow. `search --wide` met that invariant in its seed 66.
