# fleetpage/01 and fleetpage/07: a leader that had been replaced was believed

**Found by** an independent test of the fleet page.

**How it showed.** A leader that was cut off from the relays made its successor's page say that nobody could join, and advise declaring that successor dead. A killed leader was shown as a second leader for 2 s.

**Cause.** Each encoder's last word was taken as it came. One that hears no relay cannot know that it has been replaced.

**Fix.** `FleetWatch::settle_claims` decides once, for the page, the JSON and the metrics. Of two that claim the lead, one that no relay follows does not lead if the other has a follower. A claim from before this encoder's own
takeover does not count. `declare-dead` is advised only by an encoder that hears a relay and not the other encoder.

**Test.** `PairTest.TheLeaderIsTheOneThatRelaysFollowThoughTheOtherStillClaimsToLead`, `ALeaderThatRelaysHaveLeftNamesItsSuccessorAndPagesNobodyForKeys` and `AKilledLeaderIsNoSecondLeader`.

**A guess not taken.** Terms cannot decide it: relays may stay with the lower one, and in a split both encoders do lead.
