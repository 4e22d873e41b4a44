# enc3/05: the leader's cut MPEG-TS file ended the lecture for a second

**Found by** an independent test of the standby's fixes.

**How it showed.** The class was told "ended" for 1 s, and lost 1.1 s of the standby's whole copy. In 0.4.0 nothing was lost.

**Likely cause.** MPEG-TS states no length, so a cut file looks whole, and the fix of [enc2/04](enc2-04-broken-download-ends-the-standby.md) does not apply.
The leader keeps its rank for the 1 s of `kEndIsKnown`, while the standby's place runs on.

**Open** as `cut-file-ends-early`. No fix was tried yet.

**Test.** `test_a_whole_copy_goes_on_at_once_when_the_leaders_mpeg_ts_file_is_cut_short` in `tests/operations/standby_input_test.py` is expected to fail. It counts the lost frames.
