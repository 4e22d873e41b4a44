# encoders/03 and connectors/13: a standby played a recording again

**Found by** independent tests of the encoders and of the inputs.

**How it showed.** A standby that had restarted played its copy from the start. At the leader's end or death it took over, and took the class back by as long as the lecture had run.

**Cause.** Nothing told a standby the leader's place. And an ended source ranked as a lost one, so any standby that still played took over.

**Fix.** The leader's status names its recording, by its length and size, and how far it has played. A standby with the same recording moves its timeline there (`RecordingStep`). It drops packets undecoded up to a key frame that is under 3 s old,
and hurries through the rest. So it needs no seek, and works with any format. While it is over 0.5 s off, it has no live source. When the leader's copy ends, so does its own, and the leader keeps its rank for 1 s so that this news comes first.

**Test.** The two tests of a recording in `tests/operations/standby_input_test.py`. Unfixed, a file of 360 frames gave 563 and 576.

**Cost.** A restarted standby is not ready until its file's next key frame. To play the same file again, both encoders must be stopped. Two files that differ in size count as different recordings. A lone encoder that restarts still begins again.
