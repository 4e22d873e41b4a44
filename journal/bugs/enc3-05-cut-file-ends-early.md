# enc3/05: the leader's cut MPEG-TS file ended the lecture for a second

**Found by** an independent test of the standby's fixes.

**How it showed.** The class was told "ended" for 1 s, and lost 1.1 s of the standby's whole copy. In 0.4.0 nothing was lost.

**Cause.** MPEG-TS states no length, so a cut file looks whole, and the fix of [enc2/04](enc2-04-broken-download-ends-the-standby.md) does not apply.
The leader keeps its rank for the 1 s of `kEndIsKnown`, while the standby's place runs on.

**Fix.** A cut file now [matches its whole copy](no-step-in-a-growing-file.md), so the standby is in step. Its hellos say whether it has over 0.6 s more in hand.
If so, the leader gives up its rank 0.1 s before its last picture is over, and the standby leads before any end is announced.

**Test.** `test_a_whole_copy_goes_on_at_once_when_the_leaders_mpeg_ts_file_is_cut_short` in `tests/operations/standby_input_test.py`. It counts the lost frames.

**Limits.** If the encoders cannot hear each other, or one has a file and the other a download of MPEG-TS, the takeover still comes 1 s after the end.
