# A cut-off relay told its viewers for good that the source had ended

**Found by** `search --wide`. All three stuck seeds of 1,200 were this (11000324, 11000707 and 11001115).

**How it showed.** The source ended, a relay was cut off from the encoder, and the source came back. That relay's viewers had no picture for as long as the cut lasted, while their spares had the stream.

**Cause.** A viewer does not search when the source has ended, since the encoder may then exit and starve every relay. It went by its feeder's last word alone.

**Fix.** That word is out of date once a spare has heard the encoder 1.5 s after the feeder lost it. The viewer then treats the feeder as any starved one.

**Test.** `AViewerOfACutOffRelay.LeavesItWhenTheSourceThatHadEndedIsBack`.

**What remains.** A viewer whose spares are all cut off too stays until it has found another spare.
