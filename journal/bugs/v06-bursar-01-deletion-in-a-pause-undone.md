# A recording that was deleted in a pause came back

**Found by** two independent tests of the recorders (bursar/01, usher/02).

**How it showed.** One of two recorders was down from before the deletion until after the lecture's end. Both then had it all, and played it.

**Cause.** At its end a blank recording expires. That dropped the pause which stood for the deletion, and an expired recording is fetched again.

**Fix.** The expired note keeps its deletions, and other recorders learn them from it. It is fetched again only from one that knows them and has something later. A restore clears them.

**Not built.** Burying it as deleted would erase what only the other recorder took after the pause.

**Tests.** `DeletedInAPause.*`.
