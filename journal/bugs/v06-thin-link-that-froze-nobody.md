# A test's thin link sometimes froze nobody

**Found by** CI. `browser.unknown` waited 45 s for the students' card to tell of a freeze, and the card said "No freeze in the last minute".

**Cause.** The card was right. The test thins one relay's link to 5 Mbit/s, and its six viewers sometimes move or adapt in time. In 3 of 20 runs the viewers' own records held no gap over 250 ms in the next 7 s. In the other 17 they held one, and the card told of it.

**Fix.** The test reads the viewers' records 3 s after it has thinned the link. If they show no freeze, it also cuts every link for 1 s, which freezes all 18. Its assertions and limits are the same. The page has no say in that choice, so a page that misses a recorded freeze still fails.

**What failed.** A thinner link is no surer: at 0.3 Mbit/s nobody froze for 10 s in one run. An outage in every run would hide a page that overlooks the freezes of one relay.

**Less strict than before.** In a run with the outage, a thin link's later freeze that the page missed would go unseen. No real link freezes one relay's viewers for sure, so `relay.FreezeCount.*` and `DiagnosisTest.OneFreezeAtOneRelayIsNotGood` follow a lone freeze with no clock. The first [found one that was missed](v06-uncounted-freeze.md). The 45 s count from the thinning, as before.

**Not explained.** The card's number of freezes is not always that of the records: 2 for 4 in one run, and 27 for 23 in another. On a starved machine, most gaps among a viewer's first five frames were not counted.
