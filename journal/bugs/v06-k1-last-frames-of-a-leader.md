# A picture that a viewer showed reached neither archive

`tools/campus_check` saw it once, on an overloaded machine, as a leader's host was cut off.

**How it showed.** On the real cores in `MiniFleet`, we cut the leader off from all relays but one, stopped it, and varied the rest over 40 seeds each. The real run's records are gone, so that this was its cause is likely and not proved.

| the recorder | the one relay | archives that lack a shown picture |
|---|---|---|
| is fed by others | passes its frames on at once | 0 |
| is fed by others, and hears nothing for up to 2.5 s | the same | 0 |
| is fed by others | sends nothing to other servers for up to 0.6 s | 6 |
| is fed by that one too | the same | 0 |

**Cause.** Starved relays fetch such a frame from each other. If its relay is over about 120 ms late, they are in the next leader's run by then, and nobody asks for it again.

**Fix.** At a new term a recorder calls for a second at each other relay of the lecture, 16 at a time. Relays keep the spine frames that a term has abandoned for 30 s. The same seeds then lack nothing. In 2 of 40 a picture is archived and not played, since the next leader coded the same capture and its picture is played.

**Wrong guesses.** A lapsed lease at the recorder, and a cut with no overload.

**Cost.** About 3 s of the stream from each relay at a takeover.

**Test.** `TappedAtATakeover.*`, of which 6 in 12 fail without the calls.
