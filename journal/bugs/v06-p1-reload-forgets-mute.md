# A reload forgot Mute

**Found by** a trial of the pages in a real browser.

**How it showed.** After Mute, a reload and a new share, the class heard the microphone.

**Cause.** The mute belonged to one spell of presenting.

**Fix.** The page keeps it, and the chosen microphone, with what else outlasts a reload. They also outlast being taken over from.

**Test.** "an instructor gives a lecture by keyboard" in `browser.presenter`, which had relied on the sound coming back by itself.
