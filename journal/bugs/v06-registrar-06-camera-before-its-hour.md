# A camera that replaced a presenter went on the air before its hour

**Found by** an independent test of control and the operator's tools.

**How it showed.** Four minutes before a lecture its `input` was changed to the room's camera, which was live and recorded at once. Our fix that lets an input change had caused this.

**Cause.** The presenter's head start had marked the encoder as wanted, for good.

**Fix.** An encoder with an input of its own is not wanted until its hour has come.

**Test.** `test_a_camera_that_replaces_a_presenter_waits_for_its_hour` in `operations.new_settings`. Only the find's script was run without the fix.

**What failed.** While the camera waited, `status` said that the lecture's encoders had failed, if a presenter had made a sound check. An independent test of the fix found that (`lectern/03`; `CampusTest.ALectureThatWaitsForItsHourAgainIsInNoTrouble`).

**Cost.** None.
