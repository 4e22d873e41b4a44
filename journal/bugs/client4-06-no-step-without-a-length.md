# A standby kept no step in a recording that states no length

**Found by** an independent test of the inputs on real processes.

**How it showed.** A takeover went back from second 18 to 6, in a download of WebM, an `ffconcat` list and a `lavfi:` graph.

**Cause.** None of them had a mark.

**Fix.** A download of any format is known by its size, as MPEG-TS was.

**Test.** `NoLength.TwoDownloadsMatch`.

**Open** as `no-step-in-a-list`, for the list and the graph, with `NoLength.TwoListsOfFilesMatch`. Their text will not do for a mark: it stays the same when its files are replaced by the next lecture, which would
then never play, and a graph may be endless. Marking the files that they name is left to try.
