# A relay that was fed through another was shown as down, and its viewers were left out

**Found by** an independent test of the operator's tools, as a lead.

**Cause.** Heartbeats went only straight to the encoder, which such a relay cannot reach.

**Fix.** A relay whose heartbeats get no reply also sends them to its parent, which passes them on and brings the replies back (`HeartbeatDetour`). Its row says "detoured", and all its figures count.

**What failed.** The first fix compared the tree's sums with the relays that were heard. It mended the total of viewers, but the row still said "down", and that relay's freezes, refusals and free seats were missing. It is deleted.

**Tests.** The three `DetourTest` cases, which say "down" without the fix. They replace two tests that staged such a relay as one that sends nothing at all.

**Cost.** A parent sends up to 4 more messages a second to each encoder, out of its allowance under check 10. The relays behind it take turns, so with many of them a death is noticed later: after about a second for each.
