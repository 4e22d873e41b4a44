# Two encoders wrote into one saved stream

**Found by** an independent test of the inputs and captions.

**How it showed.** Both started before the presenter, with one name. Of 364 pictures, 31 decoded.

**Cause.** A file with only a header was taken for what a dead run had left.

**Fix.** A writer holds `flock` on its file, and goes on to the next name if another has it. Two hosts that share a folder need a file system that shares its locks.

**Test.** `SavedStream.OfTwoEncodersThatWaitForTheirFirstFramesGoesToTwoFiles`.
