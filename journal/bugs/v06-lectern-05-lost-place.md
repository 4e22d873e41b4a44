# A short fault gave the class to a second presenter

**Found by** an independent test of presenting.

**How it showed.** A page's outage of 1.6 s became 3 s by TCP's backoff, and a hall that kept calling had the class for good. We had caused that with the order of presenters. And if the standby restarted while the presenter's ingest host was down, it refused the presenter's next call.

**Cause.** A page lost its place after 3 s, like a program that has stopped sending. A place over a host's restart was only in the encoders' memory.

**Fix.** The ingest host keeps each presenter's start, also in the file `ingest-N.places`, and names it in the copies of their next call. A page keeps it through an outage of 15 s.

**Test.** `ingest.APresentersPlace.*`.

**Limits.** The second presenter is shown while the first is away. A hall's relay [keeps places too](v06-rostrum-01-02-places.md).
