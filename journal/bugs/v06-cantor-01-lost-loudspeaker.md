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

## A loudspeaker that hangs

After `pactl suspend-sink` the mixer stays "running" with its clock stopped, so the fix above never began. Students heard nothing, and the page said Live.

The page now goes by the effect. Its Worker weighs the samples that came against its own rounds of 50 ms. Once 600 ms are owed, the page replaces the mixer with one that has no device, and says "No sound" until that debt is paid.
At first any sample ended the stall. But a new mixer on a hung device gives about 150 ms before it stops, so the badge said Live for 0.5 s in every 2.
That covers a loudspeaker that is unplugged too, so the handler of "suspended" is gone. Rounds are counted in place of time, so a Worker that was itself kept from running blames no mixer.
A new mixer was chosen over `setSinkId`, because that call has to stop the device that hangs. That was reasoned, and not tried.

**Test.** `browser.mixer` runs Chromium on PulseAudio, and suspends or unloads its sink. It replaces a test in a made-up browser. One case hides `sinkId` from the page, as Chrome 109 lacks it.

**Next.** The mixer never returns to the loudspeaker's clock, so after such a fault a busy computer loses more sound until the page is reloaded.
