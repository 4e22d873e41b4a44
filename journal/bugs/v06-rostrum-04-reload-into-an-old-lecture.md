# A reload took a student from the live lecture into an old one

**Found by** an independent test of the student's page (`tests/finds/rostrum/04`). Our own 38a774ca had caused it.

**How it showed.** A student reloaded in a past lecture while its recorder was down, and got the live one. Their next reload left that for the recording.

**Cause.** The place in a recording was forgotten only when the student left that, and they had never been back in it.

**Fix.** It is forgotten whenever the live lecture is shown. Between lectures it stays, so another reload tries again.

**Test.** The last step of `browser.past_lectures`.

**Cost.** None.
