# Check 10's limit can be passed across a restart (open)

**Found by** reading (K68). No run has shown it.

**Cause.** The window of messages dies with the process.

**Not fixed.** A new process cannot know what the last one sent, so it would have to stay silent for a second, or every process would have to keep to small bursts. Either delays a restarted relay's viewers, which is worse. That was reasoned, and not run. The packaged unit waits a second after a crash, so only a restart by hand can do it.

**Test.** `TheWayUp.KeepsThePromiseInTheSecondThatSpansARestart`, expected to fail, with the limit for all parents as its ceiling.
