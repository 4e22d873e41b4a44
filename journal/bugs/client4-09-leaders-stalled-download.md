# When the leader's download was lost, the class lost 28 s beside a standby with a whole copy

**Found by** an independent test of the inputs on real processes.

**How it showed.** The picture stood for 28 s under "Live". The class was then told "ended" for as long, and went on 28 s further.

**Cause.** A leader gave way to a standby with more only once its own reading had ended, which takes 30 s for a download that is lost. By then the standby had played on.

**Fix.** It gives way as soon as it has under 100 ms in hand, for whatever reason.

**Test.** `test_a_whole_copy_goes_on_at_once_when_the_leaders_download_stalls` in `tests/operations/standby_input_test.py`.

**Cost.** A download that only stumbles now causes a takeover, if the standby is in step and has more.
