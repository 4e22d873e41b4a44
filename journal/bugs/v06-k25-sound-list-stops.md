# A live playlist stood still when only its sound stopped

**Found by** the work on [inputs](../inputs-without-guesses.md).

**How it showed.** The class was told "disconnected", though the pictures' list went on.

**Cause.** The reader needs each list's next packet to take turns, and waited for the sound's without end.

**Fix.** Once there is nothing left to play, and a picture has waited 2 s for sound, the pictures go on alone. The sound's list is still read, and rejoins at its first packet that is not too late.

**Test.** `input.PlaylistJoint.AtWhichALiveListsSoundStopsLetsThePicturesGoOnUntilItIsBack`.

**What failed.** The first test passed without the fix, since its sound reached just as far as the picture that it waited for. The corrected one showed that the first segment of returning sound was lost.

**Cost.** The picture stands once, for about 2.5 s. Sound that is listed later than that is left out.
