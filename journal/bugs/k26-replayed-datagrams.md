# A recorded datagram between servers could be sent again

**Found by** the design of the seal, which listed it as a known limit.

**How it showed.** Whoever recorded the fleet's traffic could send it again, from any address, to the same server, to another, or to a later run. Each copy opened and reached the cores, whose own sessions were the only defence.

**Cause.** The seal proved the secret, and nothing about the receiver or the time.

**Fix.** A window of counters alone stops only the first of those three. Clocks cannot help, since servers need not agree on the time. So each run of a server draws an id, and the 12 bytes of salt are now
the sender's id, the receiver's id and a serial. A datagram is *fresh* only if it names the receiver's id and its counter is new.

A datagram that names another id reaches no core. It is answered by a *greeting*, which tells the id, and the sender then sends its last few short messages again.
Any server greets a recording, so a greeting counts only if it quotes a datagram that was sent to that address since it was last heard. Without that rule, a recording and a forged source address could have made a server seal for the wrong id.

The envelope's size and the derivation of keys are as before. So a request to attach from 0.4.0, and its rejection, still pass, and both sides name the other protocol.

**Test.** `FleetSockets.*`, `Seal.IsFreshForNoOtherServerAndNoLaterRun` and `ReplayWindow.TakesEachNumberOnceHoweverFarItJumps`.

**Cost.** One more round trip when two runs first meet, such as when a relay asks a parent that it has never spoken to. `sim` does not model that round trip.
A trial's `replay` event now ends at the seal, and only `sim` still puts it to the cores. A recording that is misaddressed still draws a greeting of 41 bytes.
