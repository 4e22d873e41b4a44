# A control host that had stood still backdated a switch of recording

**Found by** an independent test of the recorders.

**How it showed.** After a pause of 14 s, a waiting `--no-record` erased 14 public seconds, and a `--record` kept as many private ones.

**Cause.** Reports that had waited in its sockets were taken for fresh. They all showed the pause's start, and outvoted its own clock.

**Fix.** A clock counts as set back only once it has stayed behind through 2 s of steady reports. Until then control carries its last reading on. That needs nothing of the hosts, so it holds for those of 0.6.0.

**Test.** `CampusTime.IsNotSetBackByReportsThatHaveWaited`.

**Cost.** A clock that is set back counts 2 s later.
