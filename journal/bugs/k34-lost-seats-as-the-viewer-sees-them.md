# K34: watchers lost their seats in a full fleet (the viewer's part)

**Found by** `search --full`, and `scenarios/small-fleet.json`.

**Cause.** When every relay restarted at once, watchers dialed nothing for 1.4 s, and newcomers came first. [They now dial after 0.2 s](k30-silent-links.md).

**Result.** Of the 400 seeds from 70000, two lost a seat and one evicted a viewer. Of 700, one now loses a seat and none evicts. In seed 70426 every server restarts while the watchers are cut off from them all, so nothing in the fleet knows of them (`lost-seat`).

**What is left in `small-fleet.json`.** A relay's viewers can still find both spares full: one run of seed 1 had two gaps of 509 and 581 ms, and another none.
A viewer that a spare feeds is also no member for up to 3 s while it is cut off from its counter (`left-out`). The counter must drop it after 1.35 s, and a key is allowed only after 1.5 s.
A cure needs the feeder to pass its reports on, or a handover between two relays that are both well. Neither was built.

**What failed.** After a long block, a viewer can show one frame that is many seconds old, and then stand until its key. Hiding such frames for 2 s, as after a sleep, cured 3 needless keys in 300 seeds and caused 6 new gaps over 500 ms. It was dropped.
