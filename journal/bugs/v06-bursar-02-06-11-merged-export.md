# An export of several folders knew less than the recorders do

**Found by** an independent test of the recorders' upkeep (bursar/02, 06 and 11).

| find | how it showed | cause |
|---|---|---|
| 02 | 9 s of 28 were exported with exit 0 and no word. One folder lacked its end or was damaged, and the other had no mark of the end. | The mark and the notes were judged apart, so each folder passed the check that the other failed. |
| 06 | The second epoch came before the first, with one recorder's clock an hour ahead. | Epochs were ordered by dates of two clocks. |
| 11 | 13 s of a pause were in the file. One recorder had died before it heard of that pause, and the other's note had it. | No pause was read. |

**Fix.** `MergedFolders` judges the folders with the code by which recorders fetch from each other.

- Exit 0 needs one folder that is whole by itself.
- Dates are moved to one folder's clock by the epochs that both have, or else by each one's lead over the campus's time.
- A folder's entries are left out if they are from a pause that it does not know of, and another does. Such a folder does not count as whole.

Pauses that a folder knows of are not applied from another's note. Two recorders place a pause a little apart, which could cost the key at its edge, and one that died in a pause has no end for it.
Nor are deletions applied, since to name a backup is to restore it.

**Tests.** `TwoFolders.*`, and `Replay.AnExportHasNothingOfWhatIsLeftOut`.

**Cost.** Several folders are read once more. Two incomplete folders that happen to make up the whole lecture now give exit 3, and the words are "may have a hole".

## What remains

In a hall nothing relates the clocks of two folders that share no epoch, so their own dates order them (`export-by-unrelated-clocks`). Recorders that have met since have fetched each other's epochs.
A folder that missed a pause still has it when it is exported alone, since nothing in it tells of that.

This fix brought one loss (sacrist/03). If one recorder died in a pause, and the other's folder has no note of that pause, an export of both ends at the pause and exits 3. Nothing then tells where the pause ended, and that folder may be one that missed it. Alone, it exports whole.
