# operator/15: a standby with no input took the class over with the test picture

**Found by** an independent test of the operator's tools.

**How it showed.** `status` called it ready. When the presenter stopped for 5 s, it took over, and kept the lead for good.

**Cause.** The test picture counted as a live source. The real encoder could not decode its frames, so it was never ready to take the lead back, and its input was no better.

**Fix.** Each encoder's hello says whether it was given an input. One that was not withholds its test picture and sound, and has no source, if the other has an input. Until it has heard the other, it goes by the codec of the stream that the relays have.
`status` and the metric follow from the source's state. A run also no longer goes on from a picture of another codec.

**Test.** `test_the_test_picture_is_no_source_beside_a_real_input` in `tests/operations/standby_input_test.py`.
