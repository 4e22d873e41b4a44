# A pause at the end made a whole recording damaged, and half of one ready

**Found by** an independent test of recordings across restarts.

**How it showed.** Recording was turned on just before the end, and the recording stayed `damaged`. A lone recorder died halfway, recording was turned off later, and the half was `ready`.

**Cause.** A recorder that was not fed at the end was excused just if the lecture had ended in an open pause.

**Fix.** It is excused if all was off the record from where it was last fed until it heard of the end. The note keeps a date in the last pause until which it was fed, since the archive's last entry does not show that when the presenter has left.

**Cost.** One more write of the note for each pause. A recorder that hears late of an end that came just after recording was turned on still says `damaged`.

**Tests.** `EndAfterAPause.*`.
