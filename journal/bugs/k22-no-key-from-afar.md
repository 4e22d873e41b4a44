# K22: encoders that are far from each other and from the voters make no key

**Found by** reading the design.

**How it shows.** A consent lives for 330 ms from its request, so none arrives in time over a round trip of 270 ms or more. The fleet says that keys are blocked.

**What was tried.** A life of 600 ms cures it: at a round trip of 350 ms all ten viewers got in. But a voter keeps nothing on disk, so one that starts must wait out the longest life that it may have granted, and so must each encoder.
That put off every first key by 270 ms. In `search --encoders 2 --no-tree`, seeds 1 to 300, late joins rose from 11 seeds to 51. So it was taken out.

**What was not built.** A long life only for far requesters has the same cost, since a voter that restarts cannot know that it granted none. Counting on half of the round trip having passed before the consent is unsafe on a path that is slow one way.

**Why every cure lengthens a wait.** A consent says only that the voter was bound at some time after the request left. If the way out was quick, the voter may have restarted a whole round trip before the key is made, and it then consents
to the other encoder when its wait at a start is over. So that wait must be 2 s and the longest round trip that any requester may use. Today's 2.36 s cannot serve over 360 ms, and a joiner's 2.5 s has room for little more.
Giving the long life to the other encoder's vote alone moves the cost to each encoder that starts and cannot hear its peer. Its own distance tells it nothing, since a route may change across a restart.

**Test.** `Leadership.MakesKeysWithVotersOnTheOtherSideOfTheWorld`, marked `no-key-from-afar`.
