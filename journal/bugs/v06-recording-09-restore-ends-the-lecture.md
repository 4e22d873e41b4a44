# A moved recording ended the live lecture

An independent test of the recorders found it.

**How it showed.** A hall ended its lecture when a recorder started with another hall's folder.

**Cause.** At each start the recorder moved the fleet past its highest id.

**Fix.** It does so only for a lecture that has not begun, or one whose own id is taken. In that last case the lecture still ends, since two classes would otherwise share one recording.

**Tests.** `operations.off_the_record`.
