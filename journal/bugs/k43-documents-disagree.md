# K43: the documents disagreed in 24 places

**Found by** a reader who listed all that the brief and the documents promise.

**Cause.** Limits were stated in several pages, and a change rewrote only one of them. The headlines left out runs that had gone badly.

**Fix.** Where the product fell short of the stronger sentence, the product was mended: the exit code of `status`, `max_devices`, tickets in the clear, and the order of captions. Each has its own file here.
Elsewhere both sentences were true of different things, and each now says of which: the life of a consent, the seats of a relay, the rate of messages, and the two limits on a relay's silence.
The headlines now give every run.

**Left as it was.** Two entries of released changelogs. That of 0.2.0 says that retiring a platform's key ends its passes, and that of 0.4.0 calls three kinds of miss fixed of which a case remains.
[Access](../../docs/access.md) and the README's known issues say what holds.

**Test.** None can compare prose. `operations.links` and `operations.known_issues` check what can be checked.
