# Check 10's limit can be passed across a restart (open)

**Found by** reading (K68). No run has shown it.

**Cause.** The window of messages dies with the process.

**Not fixed.** A new process cannot know what the last one sent, so it would have to stay silent for a second, or every process would have to keep to small bursts. Either delays a restarted relay's viewers, which is worse. That was reasoned, and not run. The packaged unit waits a second after a crash, so only a restart by hand can do it.

**Test.** `TheWayUp.KeepsThePromiseInTheSecondThatSpansARestart`, expected to fail, with the limit for all parents as its ceiling.

**The sums.** A bucket of rate r and depth b that starts with s tokens keeps the limit across a restart if r + b + s is at most 60. Receipts, reports and map pages need about 52 a second, and 8 can fall together. So s is 0, and a restarted relay's first request and report would each wait some tens of milliseconds. Its far viewers have no such time to spare. That too is reasoned, and not run.
