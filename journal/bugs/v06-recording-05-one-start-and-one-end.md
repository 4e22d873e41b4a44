# In a hall, links opened other classes' recordings

**Found by** independent tests of the recorders and of access.

**How it showed.** A link from after the presenter had left played that lecture, as did its pass. One late caption let an expired link play the next class's recording.

**Cause.** Recorders had a test of their own. It dated a recording by any entry, captions and frames with no source included, and passed every lecture that had not been ended.

**Fix.** Relays and recorders share `fault_at_lecture`. A recording begins with its first frame or sound, and ends when its source was last live.
The new test showed two more of the kind. `lecture end` dated the end by the command, so students who waited for the next class were told that it had ended. And until the end they could read the last class's transcript. Both now go by the last picture.

**Test.** `operations.hall_doors` and `operations.campus_doors` try each kind of ticket and pass at each door. One of the testers' scripts waits for the late caption to be taken, which [it no longer is](v06-access-07-captions-between-lectures.md). It is right once it accepts the 409.

**Cost.** In a hall, a student who first comes while the source is off gets no captions until it is back.

**What remains.** A recording of 0.6.0 does not say when its source was last live, so it ends with its last frame.
