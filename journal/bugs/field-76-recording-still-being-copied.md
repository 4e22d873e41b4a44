# A recording that was still being copied ended early

**Found by** an independent test with real files.

**How it showed.** The file was whole 2 s after the start, but the lecture ended at second 7 of 20, and the log called that its end.

**Cause.** The reader ran 68 s ahead, and to FFmpeg's demuxers the end of a file is final.

**Fix.** Within 16 MB of a file's end, the reader keeps only 1 s ahead. It also waits just short of the end while the file has grown in the last 3 s. A recording that ends well before the length in its header says so in the log.

**Test.** `Copy.ThatIsFinishedWhileItPlaysIsPlayedWhole` and `WholeRecording.ThatIsCutShortSaysWhere`.

**Rejected.** Waiting at the end itself, with FFmpeg's `follow`, keeps a whole file's last pictures in the decoder. Opening the file again needs a key frame.

**Cost.** In a file's last 16 MB, a disk that stalls for over 1 s pauses the lecture. Nothing is skipped.
