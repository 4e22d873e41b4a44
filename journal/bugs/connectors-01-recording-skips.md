# A recording skipped all that was read ahead when its download slowed

**Found by** an independent test of the inputs.

**How it showed.** MPEG-TS came over HTTP at three times real time, and paused for 2 s. The picture leapt from second 10 to second 26.

**Cause.** One window of 2 s that set no record for earliness made the input count as live, and its whole lead was then shed as spare delay.

**Fix.** `SenderPace` asks for evidence. An input is live only while three windows in a row have the same lead, to within 40 ms. It is a recording for good once it has gained over 1 s after
its opening backlog, or if that backlog was over 10 s.

**Test.** `Timeline.ADownloadThatSlowsDownSkipsNothing`, and `Timeline.ALivePipeShedsItsOpeningBacklogAndAStall` for the other side.

**Rejected.** Never shedding the opening backlog is simpler. But `ffmpeg -i URL ... |` holds seconds of a live stream while it probes, and the class would stay that far behind.
Two equal windows are not enough, since a pause that begins at their border gives both the same lead.

**Cost.** A live pipe reaches its least delay after 6 to 8 s, where it took about 4. A recording that is sent with a backlog of under 10 s and then at exactly real time looks just like a live stream, and loses that backlog.
