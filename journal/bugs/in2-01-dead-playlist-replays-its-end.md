# A live playlist that was opened again played old segments as "Live"

**Found by** an independent test of the fixes to the inputs. The fix of `client1/05` caused it.

**How it showed.** The presenter died and the web server kept the last playlist, whose last three segments were then played every 30 s.
A playlist that was closed during an outage was played again from its start.

**Cause.** Nothing remembered how far a playlist had been played. FFmpeg opens a live one three segments from its end, and a closed one at its start.

**Fix.** `PlaylistBookmark` keeps a hash of the bytes and timestamp of each key frame and packet of sound of about the last five minutes. A new opening is read, unplayed, up to the first
key frame that is new or that follows new sound. A closed list is first searched for a known key frame. If it has none, it is another lecture, and is played whole.

When a list failed, FFmpeg also gave up the last packets that it held, which made the input live for a second. Those are now dropped. The two tests `WebInput.ALivePlaylist*IsNotLiveAgain*` show that.

**Rejected.** Names, sequence numbers and timestamps alone. A presenter who starts afresh uses the same ones again, and would be passed over.

**Tests.** `DroppedPlaylist.*`. Without the fix they hear 4, 6 and 4 s in place of 2, 2 and 0.

**Cost.** A closed list is downloaded up to the bookmark while the class sees "disconnected". A segment that broke off resumes at the next key frame.
A presenter who starts afresh with the very same bytes within those five minutes is passed over up to the old place.
