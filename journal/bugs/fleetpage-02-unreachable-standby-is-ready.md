# fleetpage/02 and operator/19: a standby that most relays could not reach was ready

**Found by** two independent tests, of the fleet page and of the operator's tools.

**How it showed.** With a firewall between two of three relays and the standby, all was green. When the leader died, the class froze for over 2 s and nobody could join.

**Cause.** Ready meant only that the standby had the newest picture, which one relay can give it. An election needs most of the fleet, and a key needs most voters.

**Fix.** The encoder's status asks the two rules that decide those, `Standby::is_most_of_fleet` and `KeyFence::is_quorum`, about the relays that it hears. The page says which is lacking, before the lecture too.
A standby with no `input` (operator/15) already has no source since its test picture is withheld, and so is not ready either.

**Test.** `Encoder.AsAStandbyIsReadyOnlyWhileItHearsMostRelaysAndMostVoters` and `PairTest.AStandbyThatLacksRelaysOrVotersIsNotReadyEvenBeforeTheLecture`.

**Cost.** Two encoders whose file lists no relay have no voters, so their standby is never called ready. After a takeover nobody could join there.
