# A lone recorder lost an absence in which recording began

**Found by** an independent test of the recorders under faults.

**How it showed.** The recorder was down for 45 s while recording was turned on, or the lecture opened. The copy had no picture of that time, and mostly no sound.

**Causes.** A relay kept nothing until a recorder had stayed with it. No key followed the pause's end. And our test of the fix showed a third: after any pause, a recorder dropped a frame that came before its reference, as the cache's oldest does on a return. That broke the line for its last 30 s.

**Fix.** A relay keeps the backlog while control says that no recorder keeps the lecture, and in a hall for its first 4 minutes. It cannot know how late the input is, so it keeps a checkpoint 4 s after recording began, and at each double of that up to 64 s. A frame in doubt waits for its reference.

**Test.** `TappedWithSound.LosesNothingThoughRecording…`.

**Cost.** Each relay of a recorded lecture holds 30 s of its sound. A hall's relay that feeds no recorder holds up to 64 MB for 4 minutes, and asks for one checkpoint.
