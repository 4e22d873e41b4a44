# A playlist with signed URLs that changed its codec played its beginning in a loop

**Found by** an independent test of the inputs on real processes.

**How it showed.** The server put a new token in each URL at each request for the list. The class got seconds 0 to 6 again and again.

**Cause.** The list is opened again at a change of codec, and what had been played was known by its URL alone.

**Fix.** A segment is also known by its first seven packets. To leave out the query would not do: a token may be in the path, and a query may be all that tells two segments apart.

**Test.** `WebInput.APlaylistWhoseUrlsAreSignedAnewIsPlayedOnceWhenItsCodecChanges`.

**Cost.** With such URLs, each segment that is passed over takes a request.
