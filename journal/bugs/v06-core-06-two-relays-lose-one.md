# A campus of two relays admitted nobody after losing one

**Found by** an independent test of the core.

**How it showed.** Latecomers were refused 60 s after the loss, by a relay with 91 free seats.

**Cause.** A key needs most voters, and control replaced a lost one only if it could have three.

**Fix.** It also changes them when those that are left are no majority. The change takes the same steps as any other.

**Test.** `ACampusThatLosesMostOfItsRelays.AdmitsStudentsAtTheLast`.

**Cost.** The lecture keeps its one voter until three relays run, so the loss of that one shuts it for about 10 s again.
