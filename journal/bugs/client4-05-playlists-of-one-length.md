# Two HLS recordings of one length were taken for the same

**Found by** an independent test of the inputs on real processes.

**How it showed.** After a rolling restart, the second never played.

**Cause.** The size in a recording's mark was that of the list's own text.

**Fix.** A list is opened a second time, and marked by its length and 100 packets from its middle. Its start would not do, since lectures share an intro.

**Test.** `TwoLectures.InPlaylistsOfOneLengthAndWithOneIntroDoNotMatch`.

**Cost.** A closed list starts later by the download of a few segments.
