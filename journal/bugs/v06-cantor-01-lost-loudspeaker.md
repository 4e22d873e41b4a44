# A lost loudspeaker ended the presenter's page

**Found by** an independent test of the page on a computer with a real sound server (cantor/01).

**How it showed.** The presenter's loudspeaker was gone for 1 s. The page said Live while students heard nothing. After 30 s it said Reconnecting for good, with no picture either.

**Cause.** The mixer was an `AudioContext` on the default loudspeaker, though it plays nothing. Chrome suspends such a context when its device fails, and the mixer's samples are also the lecture's clock.

**Fix.** Once it is suspended, the mixer does without a device, by `setSinkId({ type: "none" })`, and resumes. Chrome 109 alone can present and lacks that call.

| in a bare page, Chrome 156 | sound lost |
|---|---|
| as it was | all from then on |
| `resume()` whenever it is suspended | 3.0 s |
| `setSinkId` to none once it is suspended | 1.2 s |
| no device from the start | none |

**What failed.** `resume()` was tried first. It worked in the bare page, but in the presenter's the script still failed. Why is not known.
Then it had no device from the start. An independent test (`tests/finds/provost/`) found that this lost more sound on a saturated core: 61 and 131 packets in 30 s against 19 and 26. Probably such a mixer runs on an ordinary thread. Busy computers are the commoner fault, so that was undone.

**Cost.** About a second of sound is lost with the loudspeaker, and from then on a busy computer loses more.

**Test.** `browser.mixer` checks only those calls, in a made-up browser, since CI has no sound server. The find's script shows the effect, and needs PulseAudio.

## What remains

A loudspeaker that hangs, as after `pactl suspend-sink`, leaves the mixer "running" with its clock stopped. So students hear nothing until it is back. An independent test of this fix found that, also in the code before it. A mixer with no device from the start would not have it. The page could instead watch the mixer's clock, which was not tried.
