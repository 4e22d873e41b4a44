# K20: the pixel check once hung in dav1d

**Found by** a sanitized run of the tests.

**How it showed.** `dav1d_send_data` waited for 12 minutes with all four workers of dav1d 1.0.0 asleep.

**Cause.** It is in dav1d's scheduling of workers. We did not find the line. Others report the same picture, a caller and all workers waiting on their conditions: [dav1d-rs 70](https://github.com/rust-av/dav1d-rs/issues/70),
and [rav1d 213](https://github.com/memorysafety/rav1d/issues/213), which one thread avoids.

dav1d's [own list of changes](https://github.com/videolan/dav1d/blob/master/NEWS) has a fix of a race among its workers in 1.2.1, after Debian 12's 1.0.0. That one is on `init_done`, which matters only with frame threads,
and the check had none. So it is not shown to be ours. Two loops with the check's old settings decoded 769,000 small frames on a loaded machine, and did not hang.

**Fix.** 0.4.0 already decodes on the caller's thread. There is then no worker to wait for.

**Test.** `Av1Source.ChecksPixelsWithADecoderThatHasNoThreadOfItsOwn` keeps it so. The hang itself was seen once, and has no test.
