# A lost source was called over once the relays had restarted

**Found by** an independent test of the fix of [operator/01](operator-01-source-lost-across-a-restart.md).

**How it showed.** The source was lost, the encoder restarted, and then each relay. The class still waited, and `status` exited 0.

**Cause.** Only the relays remembered the lecture.

**Fix.** The encoder keeps what they told it until the source comes or the class leaves. A class that is away while a relay restarts has not left.

**Test.** `AwaitedSourceTest`.

**Still open** (`source-lost-in-a-reboot`). If all servers restart at once, only the players remember. A seat pass does not help, since an early class has those too, and the viewers' protocol has no word for "the lecture had not ended".
