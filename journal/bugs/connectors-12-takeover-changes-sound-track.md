# With two sound tracks, a takeover changed what the class heard

**Found by** an independent test of the inputs.

**How it showed.** An encoder that joined in the middle of the stream kept whichever track it met first.

**Cause.** A live input is not probed, and `av_find_best_stream` passes over sound whose rate is not yet known.

**Fix.** `StreamChoice` takes a live input's first listed stream. It takes another only if that sends nothing while 500 packets of others come.

**Test.** `Srt.PlaysTheFirstSoundTrackOfTheTablesWhicheverComesFirst`.
