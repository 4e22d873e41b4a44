# A hall's `status` passed a recorder that was failing

**Found by** an independent test of the operator's tools (`tests/finds/mason/01`).

**How it showed.** A recording was restored with the wrong owner. The recorder logged `recorder failing` and did not serve it, and `status` exited 0.

**Cause.** `status` read only whether a hall's recorder is fed, and its certificate's end. On a campus the fault comes in the recorder's report.

**Fix.** It also reads `holdfast_recorder_failing`, names the recorder and exits 1.

**Test.** `test_a_recorder_that_fails_is_named` in `operations.hall_status`.
