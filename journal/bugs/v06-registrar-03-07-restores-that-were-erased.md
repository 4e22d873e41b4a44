# Two restores were erased

An independent test of restores and upgrades found both.

| the backup | cause | fix | test |
|---|---|---|---|
| was of a recording that had been deleted in a pause | That deletion was a pause with no life, so a twin taught it to the restored folder. | It raises the life, and holds only in that life. | `TwoRecorders.ADeletionInAPauseGivesWay…` |
| was of 0.6.0, and was put on a new disk | An old note with no ledger was taken for an upgrade in place. | An upgrade also has 0.6.0's file `ages`. | `Restore.OfAFolderOfRelease060…` |

The tester's guess for the first was that the restore had raised the life. It had not even been recognised.
0.6.0 writes `ages` after a minute, so the recordings of a recorder that never ran so long count as restored. That loses nothing.
