# Three old reports about recordings, looked at again

**A picture that reached neither archive** was seen once by `tools/campus_check`, and [has since been traced](v06-k1-last-frames-of-a-leader.md).

**A corner that grew lighter by one level a second looked stale.** We played such a clip for 45 s, and read that corner each second. The live stream was at most about 3 levels of 255 behind it, and the copy and the export about 5, with no drift.
So both coders pass over a faint change until it has grown, and neither holds a picture. Nothing was changed.

**A copy's process that died on a full disk** had been mended, with `Archive.AFollowerOutlivesAFileThatAFullDiskTookBack`. It did not show again.
