# A roomy campus refuses joiners when most voters fail (open)

**Found by** `search --lectures`, on seed 7650012. Of 250 seeds from 7700000, seven have a refusal, of which we traced none.

**Cause.** A site with two of the four relays was killed, and the joiner was refused for want of a key. On a campus each key needs most voters, even while both encoders agree, since either may have been replaced.

**Not fixed.** With two sites, one always has most voters. The next thing to try is to let both encoders of the newest plan stand in for the voters, and to have control replace only one of them at a time.

**Test.** `ACampusThatLosesMostOfItsRelays.RefusesNobodyMeanwhile`, expected to fail.
