# A backup that removes nothing undoes deletions

**Found by** an independent test of backups (bursar/13). It is open.

**How it showed.** A recorder's folder was copied to one place each night with `cp -a`, and a recording was deleted between two nights. After a restore of all of it, `ledger` too, both recorders played that recording, in 3 runs of 3.

**Cause.** Such a backup has the deletion's note beside the old archive. A recorder takes that for a restore by a tool that overwrites nothing, such as `cp -n`.

**Why names and contents cannot tell.** To copy today's folder over the old one, and the old one under today's, gives the same files, the ledger too. In one the operator wants the recording back, and in the other not.

**Options.** None was built.

| option | why not |
|---|---|
| The deletion's note always wins. | The recorder would erase what `cp -n` has restored, which `Restore.ByAToolThatOverwritesNothingHoldsToo` forbids. |
| Keep such a folder, serve nothing, and name a fault. | It is the likeliest cure. It needs a new state that twins and deletions respect, and a step by which the operator decides. |
| Tell a copied note by its inode or its time of birth. | Inodes are used again, and not all file systems keep that time. A disk that was once moved would look restored, and lose a real restore. |
| A deletion leaves empty files. | The next night would destroy the backup of a recording that was deleted by mistake. |

**Test.** `OneLibrary.KeepsADeletionIfAllIsRestoredFromABackupThatRemovesNothing` is expected to fail.
