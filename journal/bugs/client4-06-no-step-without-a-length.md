# A standby kept no step in a recording that states no length

**Found by** an independent test of the inputs on real processes.

**How it showed.** A takeover went back from second 18 to 6, in a download of WebM, an `ffconcat` list and a `lavfi:` graph.

**Cause.** None of them had a mark.

**Fix.** A download of any format is known by its size, as MPEG-TS was. A list or a graph is known by the size, start and middle of each file that it names, and by the rest of its text.
Its text alone will not do: that stays the same when its files are replaced by the next lecture, which would then never play. The standby reaches the leader's place by reading, as in any file.

**Tests.** `NoLength.*`.

**Cost.** Opening reads 64 KiB of each named file. A graph decodes all that it passes over, so its standby is not ready until it has caught up.

**Left unmarked on purpose.** A graph that names no film, loops for ever or paces itself, since a standby might never catch up with it.

**A list in a list or a graph** had no mark at first. Its parts are now followed in turn, eight lists deep, and a closed playlist among them is marked [as it is alone](client4-05-playlists-of-one-length.md). A list that names itself loops for ever, and stays unmarked.
