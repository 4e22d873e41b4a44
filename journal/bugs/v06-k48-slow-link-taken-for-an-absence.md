# A slow link was taken for an absence

**Found by** a comparison with 0.5.0 (K48).

**How it showed.** The worst net gap of `dips` on seeds 201 to 212 was 283 to 395 ms in 0.5.0, and 487 to 1,700 ms in 0.6.0.

**Cause.** Since 2bf28048 a viewer with no picture for 1.8 s [catches up unseen](../catch-up-unseen.md). In the long gaps that we read, it was decoding frames of 2 to 4 s ago, and hid them. No key came.

**Fix.** A viewer that has had pieces all along, or whose notices come through a standing queue, has not been away. It shows frames of up to 6 s ago. The same seeds give 291 to 422 ms.

**Test.** `ALinkThatDipsOrBloats.HasItsPictureBackWithinHalfASecond`, and two tests of `AnAbsence`.

**What failed.** Showing any replay that gains ground gave 309 to 596 ms, but ten saved scenarios then had keys just after a picture. The queue's rule alone left four seeds over 500 ms. Showing only a replay that gains 3 s a second, with no key in sight, took a denser form of `long-lecture` from 59 freezes to 21. But `open-day` then had 15 gaps in place of 5, so it was not taken.

**Cost.** Such a viewer may see an old picture just before a key, as in 0.5.0. Two figures stay worse than then, on seeds 201 to 203. `long-lecture` has 52 freezes against 9, all on the link that has outages. `thin-links` has 320 against 179 on links of 1 to 2 Mbit/s. The first is the catching up unseen after outages of 3 to 4 s. The second may be the [time shift](../time-shift.md), which we have not shown.
