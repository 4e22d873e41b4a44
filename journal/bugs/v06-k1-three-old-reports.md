# Three old reports about recordings, looked at again

**A picture that reached neither archive** was seen once by `tools/campus_check`, and is still not traced. We guessed that the leader's last frames reached only a relay that no recorder taps.
On the real cores, with that cut held for 35 to 1,000 ms before the leader stopped, the archive had every picture. `Tapped.GetsTheLastPicturesOfALeaderThatReachedOnlyAnotherRelay` keeps that case. Overload was not tried.

**A corner that grew lighter by one level a second looked stale.** We played such a clip for 45 s, and read that corner each second. The live stream was at most about 3 levels of 255 behind it, and the copy and the export about 5, with no drift.
So both coders pass over a faint change until it has grown, and neither holds a picture. Nothing was changed.

**A copy's process that died on a full disk** had been mended, with `Archive.AFollowerOutlivesAFileThatAFullDiskTookBack`. It did not show again.
