# K36: a relay that is short of CPU degrades those who watch (open)

**Found by** `bench/overload/overload.py --viewers 1600 --max-mbps 3.2`.

**Cause.** An idle relay cannot measure what a viewer costs on its host, so a rush takes the seats of its first estimate. Once it is over its capacity it evicts nobody, and lowers everyone's frame rate alike.

**Why it is open.** The cures are to admit a rush by steps, which delays joins, and to thin only the newest viewers' frames. Neither was tried, for lack of time.

**Tests.** `CpuGauge.SeatsNoMoreOfARushThanItsCoreCarries` and `OverloadedRelay.ThatIsShortOfCpuKeepsTheFrameRateOfThoseItHasSeatsFor`, marked `short-of-cpu`.
Both use models of the host. None shows the slide flip that overloads a real relay at a low cap, and the benchmark was not run again.
