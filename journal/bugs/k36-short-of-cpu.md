# K36: a relay that is short of CPU degrades those who watch (open)

**Found by** `bench/overload/overload.py --viewers 1600 --max-mbps 3.2`.

**Cause.** An idle relay cannot measure what a viewer costs on its host, so a rush takes the seats of its first estimate. Once it is over its capacity it evicts nobody, and lowered everyone's frame rate alike.

**Fixed in part.** The viewers beyond its seats, who are the newest, now lose frames first, and the others only if that is not enough. It costs the newest more: they fall to 7.5 frames a second where all might have had 15.

**Why it is open.** A rush can still take too many seats. The cure is to admit it by steps, which delays joins, and was not tried.

**Tests.** `OverloadedRelay.ThatIsShortOfCpuKeepsTheFrameRateOfThoseItHasSeatsFor` failed before. `CpuGauge.SeatsNoMoreOfARushThanItsCoreCarries` is marked `short-of-cpu`.
Both use models of the host. None shows the slide flip that overloads a real relay at a low cap, and the benchmark was not run again.
