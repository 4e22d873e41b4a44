# `doctor` passed an input that stopped the next start

**Found by** an independent test of the operator's tools.

**How it showed.** With an SRT listener and no passphrase, or a short one, `doctor` exited 0 and the restart exited 2.

**Cause.** Those rules ran only when the input was opened.

**Fix.** `doctor` runs the servers' own parsers of SRT addresses, for `encoder.input`, `encoder.audio_input` and `relay.input`. Other inputs need FFmpeg, which a relay's host lacks, so it prints a `skip` line for them.

**Test.** `operations.doctor`, `test_settings_that_a_restart_would_meet`.
