# A lost source was called over once the relays had restarted

**Found by** an independent test of the fix of [operator/01](operator-01-source-lost-across-a-restart.md).

**How it showed.** The source was lost, the encoder restarted, and then each relay. The class still waited, and `status` exited 0.

**Cause.** Only the relays remembered the lecture.

**Fix.** The encoder keeps what they told it until the source comes or the class leaves. A class that is away while a relay restarts has not left.

**Test.** `AwaitedSourceTest`.

**Still open** (`source-lost-in-a-reboot`). If all servers restart at once, only the players remember. A seat pass does not help, since an early class has those too, and the viewers' protocol has no word for "the lecture had not ended".

Two cures were weighed, and neither was built:

- A spare flag of the Hello could say that the player last saw a lecture that had not ended. Old relays would ignore it.
- The encoder could keep that fact in a file.

Both fail on OBS, whose Stop only closes the SRT call, so that its lectures never end but are "disconnected". Then the manual's own upgrade, which restarts every server between lectures with pages still open,
leaves the players and the file just as this bug does. So does a fleet that is off overnight, with one page left open or one early student. Either cure would page the operator there, and no restart would clear it.
A limit on the memory's age would only guess, since an upgrade may follow a lecture at once. A right answer needs a word from the presenter that the lecture is over, which is a new feature.

**Since then.** Closed: a lecture [has an end, and is kept on disk](../unknown-status.md).
