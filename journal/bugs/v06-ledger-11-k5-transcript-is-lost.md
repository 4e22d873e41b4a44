# Restarts lost a lecture's transcript

**Found by** an independent check of clients' records (ledger/11). The loss in a power cut was known (K5).

**How it showed.** A hall's encoder and two relays were restarted in turn, each once `status` had passed. About half of 700 confirmed lines were gone.

**Cause.** Transcripts were only in memory, and a restarted encoder regains 4 lines a second.

**Fix.** Each relay stores its transcripts, and removes each when its lecture has ended.

**Test.** `operations.transcript`.

**Not taken.** Having `status` wait until all servers agree would hold an upgrade up for minutes, and would not help in a power cut.

**Cost.** Each relay rewrites and syncs a lecture's file after a new line, on a thread of its own, and keeps two more copies in memory. Captions of a lecture that is not recorded are now on relays' disks while it lasts, and on that of a dead relay until it starts again.

**What is left.** A line is confirmed before it is synced. In a hall, its age after a restart goes by the relay's clock, and on a campus [by control's](v06-almanac-01-02-stored-captions-dates.md).
