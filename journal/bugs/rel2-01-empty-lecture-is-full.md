# rel2/01: a lecture that everyone had left was "Full" for 65 s

**Found by** an independent test of the relays' fixes.

**How it showed.** A full class closed its tabs, and the next was refused for up to 65 s, where 0.4.0 took 40. A single closed tab kept a newcomer out for 31 s, where it took 5.

**Cause.** The cure for slow course pages held a closed page's seat for 30 s. No hold aged while the relay heard no viewer, for up to 35 s, and the two added up.

**Fix.** The hold is 15 s. It runs on in silence if everyone has said goodbye, and otherwise outlasts the silence by 5 s, as in 0.4.0.

**Test.** `FullLecture.ThatEveryoneHasLeftHoldsItsSeatsNoLonger`.

**Cost.** A course page that takes over 15 s to reload can lose its seat. If one of the class vanished with no goodbye, that relay's seats are still held for up to 40 s.
