# A guess about a link shut the fleet

**Found by** an independent test of the core. A trial on a machine short of CPU had shown the other case (K9).

**How it showed.** Five early students on poor links made two relays believe in links of 8 Mbit/s, and 30 classmates were refused for good. After a spell of little CPU, a relay refused newcomers for 45 s.

**Cause.** Only more viewers could disprove the figure, and it kept them out. A shortage of CPU anywhere on the path is a real queue, so the relay cannot tell it from a slow link while it lasts.

**Fix.** A student who has no seat elsewhere is let in on trial, if the figure may be of the viewers' own links, or if the relay's viewers have been served calmly for 3 s at over 80% of the figure. One whole viewer among more than there were ends a guess. Each trial that leaves the link full doubles the wait for the next.

**Test.** `EarlyStudentsOnPoorLinks.KeepNoClassmateOut`, `ALinkGauge.LetsNewcomersTryALinkThatServesEveryoneAgain` and `ALinkGauge.PutsAGuessToTheTestEverMoreSeldomAndDropsItForOneWholeNewcomer`.

**What failed.** At first any calm opened a trial. A second independent test had a crowd wait through still slides at a link that was really slow, and the crowd was seated (`ALinkGauge.TakesAStillScreenForNoReasonToTry`).

**Cost.** After a passing jam, a relay whose screen is still or whose viewers have left goes on believing its figure for a minute. In a full fleet, a relay behind a real policer seats up to 16 viewers, and 24 more in ten minutes, who take from those that it has. The relay still logs a slow link until it is disproved.
