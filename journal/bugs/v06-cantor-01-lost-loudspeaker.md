# A lost loudspeaker ended the presenter's page

**Found by** an independent test of the page on a computer with a real sound server (cantor/01).

**How it showed.** The presenter's loudspeaker was gone for 1 s. The page said Live while students heard nothing. After 30 s it said Reconnecting for good, with no picture either.

**Cause.** The mixer was an `AudioContext` on the default loudspeaker, though it plays nothing. Chrome suspends such a context when its device fails, and the mixer's samples are also the lecture's clock.

**Fix.** The mixer has no device: `sinkId: { type: "none" }`. Chrome 109 alone can present and lacks that option.

| in a bare page, Chrome 156 | sound lost |
|---|---|
| as it was | all from then on |
| `resume()` whenever it is suspended | 3.0 s |
| `setSinkId` to none once it is suspended | 1.2 s |
| no device from the start | none |

**What failed.** `resume()` was tried first. It worked in the bare page, but in the presenter's the script still failed. Why is not known.

**Test.** `browser.mixer` checks only that the mixer asks for no device, since CI has no sound server. The find's script shows the effect, and needs PulseAudio.
