# After an outage, a live playlist was never played again

**Found by** an independent test of the inputs on real processes.

**How it showed.** A list of three segments moved on between two openings, 200 ms apart. The class stayed "disconnected" until the presenter closed it.

**Cause.** [The search further back](client4-08-reopened-playlist-skips.md) ended only at a played key or at the first key of the opening before. Neither was still listed, and a live list has no end.

**Fix.** It ends at any key that is stamped up to a minute after that first one, and in any case after 3 s of waiting.

**Test.** `WebInput.APlaylistThatMovesOnBetweenTwoOpeningsIsPlayedFromItsStart`.
