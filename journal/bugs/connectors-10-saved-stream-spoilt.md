# A deposed leader spoilt its saved stream to the end

**Found by** an independent test of the inputs and captions. That a saved stream stops at a new epoch was a lead from reading the code.

**How it showed.** After a pause of half a second, the file had a frame of the old run among those of the new one. If it was a spine frame, every later picture was wrong.

**Cause.** Each frame was saved as it left the codec, even if the core then discarded it. A followed frame was saved only if its id was the highest so far, which no frame of a new epoch need be.

**Fix.** The core hands over each frame that it publishes or follows. The saver knows by checksum what a decoder holds at the end of the file, and saves a frame only if that has its reference and lacks the frame. So no order of frames can give a wrong picture, and ids do not matter.

**Test.** `StandbyTest.test_a_leader_that_is_deposed_saves_no_frame_that_it_never_sent`, which failed in 3 of 3 runs on 0.4.0, `SavedStream.LeavesOutAFrameThatWouldDecodeToAnotherPicture` and `GoesOnInANewEpochWhoseIdsAreLower`. After 20 pauses, each of a viewer's 2,254 pictures was right in a file.
