# Three small faults of revoking, rosters and backups

**Found by** an independent test of the operator's tasks.

| how it showed | cause | fix | test |
|---|---|---|---|
| On a campus that was a hall, `revoke --undo` exited 0 and left the student out. | The revocation was in `access.revoked`, which control cannot change. | It prints that line without the id, and exits 1, as in a hall. | `operations.shutting_out` |
| `ticket --for $(cat roster.txt)` refused a roster with CRLF and a blank line. | The shell makes a word of the lone CR, which is no id. | `ticket` and `revoke` pass over such a word. With no other they still refuse, so that no course link is made by mistake. | the same |
| A backup by a member of the group `holdfast` lacked the recordings' notes. | Synced files and the recorder's ledger had mode 0600. | They have 0640, as the archives do. The changelog has the step for older files. | `operations.catalogue_file` |
