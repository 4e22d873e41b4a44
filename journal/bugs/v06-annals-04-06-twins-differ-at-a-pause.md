# Twins differed at a pause's edge, and that was excused

**Found by** independent tests of the recorders (annals/04 and 06) and of the operator's tools (steward/10).

**How it showed.** A recorder with a new disk ended a pause a second later than its twin, left out the key in that second, and played 461 of 1,830 pictures. And `host retire` let a recorder go whose twin had 883 of 2,254 frames.

**Cause.** Each recorder judged what it fetched by its own edges, so twins never agreed. To allow for that, a paused recording was compared only by its first and last dates.

**Fix.** A twin that knows all the pauses has judged its entries already. One within 2 s of an edge is taken, with its date moved to just outside. So twins come to the same digest, and both allowances for pauses are deleted.

**Tests.** `TwoRecorders.ComeToHaveTheSame…` and `TwoRecorders.ARetiredOneWaits…`.

**Cost.** Twins that place a pause over 2 s apart count as one copy, and `host retire` says so.
