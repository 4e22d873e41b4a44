# K12: a viewer that kept its seat recorded a refusal

**Found by** the fault search, as `join.evicted` in 24 of 2,000 fleets that are short of seats.

**Cause.** After 5 s with no live picture, while the other relays were full, the viewer recorded `refused`. It kept its seat and went on showing what came. The record said that it had been evicted, and excused it from check 6.

**Fix.** It records no refusal. The student sees what it saw before: the late pictures, and "No other server".

**What is left** (`stuck`). Such a viewer can go 10 s with no fresh picture, and the checker now says so. Its relay fails for a moment again and again, and a far viewer does not catch up in between. Check 6 counts the other relays as a route, and demands a fresh picture or a refusal.
They cannot seat it without passing `max_viewers` or evicting someone, and a refusal of a viewer that has had only short blocks is an eviction. Check 7 forbids all three. Only a quicker catching up at the failing relay could help, and some rate of failures outruns any.

**Tests.** `Spare.ThatIsFullIsNamedUntilAFailingRelayGivesALivePicture`, and the four cases of `Stranded`, which are marked `stuck`.
