# core1/01: one relay with no frames emptied the whole fleet's membership

**Found by** an independent test of the cores on real processes.

**How it showed.** A relay's route passed beacons and no pieces, and its viewers were guests. No common frame was declared, and after 3.7 s every member of the other relays was demoted.

**Cause.** A relay judges a viewer against its own cache, so its guests seemed live, and held back every frame. A parent leaves out a report whose `slowest` trails, but only members set that.

**Fix.** A relay with no members gives its slowest guest as `slowest`, so the parent's rule covers them. It costs nothing.

**Test.** `Uplink.ThatGetsBeaconsAndNoFramesDoesNotHoldUpTheCommonFrameForItsGuests`, in which the common frame stood still.
