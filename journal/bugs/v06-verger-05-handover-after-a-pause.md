# A handover after a pause loses a second

**Found by** an independent check of clients' records (verger/05). It is open.

**How it showed.** Recording was turned on again, and within 30 s the leader's pool host was retired. The recording lacked about 28 frames for each handover, in 3 runs of 3. In a random run all three recorders lacked them, and the sound of that time. It did not show with no pause, or in 0.6.0.

**Cause.** By reading. In a new encoder's first second, all that it reads from a copy may be as old as the call, up to 30 s. The successor leads within that second, so recorders take its entries for private. That came with our own fix that [dates late inputs](../dating-late-inputs.md). A restarted encoder that leads at once probably does the same.

**What was tried.** No fix, for want of time. A planned successor could lead only once its dates have settled.

**Test.** `ASuccessorsFirstPicture.IsNotDatedBackIntoAPause` is expected to fail. It shows the early date alone, so a fix in the handover needs another test in its place.
