# A limit on file size made `--save-stream` kill the encoder

**Found by** an independent test of the inputs on real processes.

**How it showed.** Under `ulimit -f` it died of SIGXFSZ, with no line in its log.

**Cause.** The signal was not ignored.

**Fix.** It is, so the write fails as on a full disk.

**Test.** `test_a_limit_on_the_saved_streams_size_does_not_stop_the_lecture` in `tests/operations/standby_input_test.py`.
