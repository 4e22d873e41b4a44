# Telling students of a pause

**The problem.** A pause was a card that the presenter's page drew, and silence. A student with sound only got no notice, and a screen reader said that the lecture was live.

| way | verdict |
|---|---|
| Recognise the card in the player | It is a guess, and a listener is sent no picture. |
| A line of captions | It is an event, which a late joiner misses, and it would enter the transcript. |
| A request to the ingest host, and on through control | It fails while control is down, and can disagree with what is being sent. |
| A fifth `SourceState` | Readers of 0.7.0 refuse a message with a value past the fourth. Many rules also ask whether the source is live, and a paused one is. |
| A mark in each frame | A listener is sent no frame. |
| **A bit on each packet of the page's sound, and then a tagged field of the leader's status and of each notice** | Chosen. |

These were judged by reading, and only the last was built.

**Why it holds.** Every step repeats the state, and none reports a change. The page's sound never stops and reaches both encoders, so a standby knows what the leader knew. Any other sender's packet clears the state.
Every notice has it, so a joiner and a viewer at a new relay learn it with their first. It costs 3 bytes a notice during a pause, and nothing otherwise. Readers of 0.7.0 ignore both the bit and the tag, and their students see the card as before.

The player keeps the last word while it has no seat or its relay is starved, so a failover never announces that the lecture goes on. It delays each change by the student's time shift.

**Test.** `browser.pause` reads the browser's accessibility tree, through a killed leader, a killed relay and a colleague's takeover.

**Next.** A recording has only the card. The recorder hears the same status, so it could mark pauses, or leave them out.
