# A live playlist froze after a clip if its sound's list came late

**Found by** an independent test of the inputs on real processes. It came with the fix of `client7-06`.

**How it showed.** With the sound's list 0.7 s behind, the input dropped at the clip, and then stayed "Live" over a still picture.

**Cause.** The opening at the joint failed, since one list lacked it so far, and a plain opening began the lists on either side of it. At the clip's end, the late list's last joint was still the clip's start.

**Fix.** The opening at the joint is tried again for 3 s. A list whose last joint is the one already passed counts as lacking it.

**What failed.** Trying again alone: FFmpeg spent a segment's length on each failed opening. It is now interrupted.

**Test.** `SoundApart.IsWaitedForWhenItsListIsLateWithEachJoint`.

**Cost.** A live list that does not mark its joint is asked for up to 15 times more before it counts as dropped. A list that is later than 3 s, or than the reader's patience, still gets the plain opening.
That is part of `hls-odd-joint`, and `PlaylistJoint.IsWaitedForInALiveListThatIsSecondsLate` is marked.

## The ninth flash

That test showed eight of nine flashes. Its lists run dry before each joint, and a live list makes up for a pause by skipping as much, so it cannot count them.
`SoundApart.LosesNothingWhenItsListIsLateWithEachJointButAheadOfTheClass` does. The search for the flash found two real faults.

- A live list with no `EXT-X-MEDIA-SEQUENCE` had a segment fetched again after a joint, since FFmpeg kept the number that the shortened text had given it. [The text now keeps its numbers](client9-03-segment-lost-at-a-joint.md).
- [2 s of sound were lost](client9-04-sound-sleeps-through-a-refill.md) when the lists ran dry.

**Since then,** the mechanisms named here were replaced, and the known issues closed: see [Inputs without guesses](../inputs-without-guesses.md).
