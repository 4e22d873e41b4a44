# One header for stamps, takes and windows

## The problem

Three designs each want a word in every frame: the [sender's stamp](sender-stamps.md), the take, and perhaps the state of a dense lecture's window.
The header of 0.7.0 is fixed. Its relays, standbys, recorders and open pages all refuse a frame with another, and a campus is upgraded host by host under live lectures.

## Options

Only the last was built.

| option | cost | verdict |
|---|---|---|
| A second header, with tagged fields | Every relay, recorder, encoder and page of a lecture must be known to read it before the first such frame. Pages are known to nobody, and a fleet with no control has no list of its hosts. | It needs a negotiation that serves only old programs. |
| Fields beside the sealed frame, between servers only | Viewers are spared the bytes. But the checksum would not cover them, and an old relay would drop them. | A take that can be lost on the way is no take. |
| A trailer, announced by a number with a needless byte, which old readers accept | 4 bytes | It works, and is a trick. With no such flag, one stored frame in 500,000 would look as if it had a trailer. |
| **Tagged fields in AV1's padding** | 4 bytes, and 2 for each field, only in a frame that has any | Chosen. |

Late frames have carried their age in such padding since 0.7.0, through every relay, archive and decoder. The marks stand behind that, since old recorders look for an age at a fixed place, and would otherwise keep private pictures.
So the header never changes, and carrying a new field needs no agreement. Only acting on one may: takes begin when all of a lecture's hosts have them.

## What each needed

| design | in the frame | elsewhere |
|---|---|---|
| stamps | the line, print and time of its picture: 13 bytes | A relay tells encoders the newest that it has. |
| takes | the take's number | Sound has no header of its own, so it has a way of its own. |
| windows | nothing | The window is kept in capture time, which the header has. A new leader begins as if it were spent. |

We had expected the window to need the bytes outstanding, for a takeover. It did not.

With stamps a live sender's frame is 17 bytes longer, which is 4 kbit/s: 1% of an ordinary lecture, and 3% of a still screen with sound. Files, devices and the synthetic stream have no stamps.
A synthetic payload is random bytes, so one in 16 million looks marked. Sealing then empties those marks, and a reader still gets what was sealed.
