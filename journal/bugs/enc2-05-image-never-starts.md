# enc2/05: with the other encoder off, a still image or the test picture never started

**Found by** an independent test of the standby's fixes.

**How it showed.** With a relay off too, an encoder that was started with an image never led. One with no input never showed the test picture.

**Cause.** Both went by what the relays remembered of the last lecture. Its larger fleet was taken for a split, and its cached frames for a real input at the other encoder.

**Fix.** A picture is held back only for what the encoder has learned of the other since it started: from its hellos, or from a relay that it was feeding. An encoder with no source at all still assumes the best of the other.
So a standby with an image also takes over from a leader that had only an image, when a relay is lost with it.

**Tests.** `Sources.AStillImageStartsWhileTheOtherEncoderAndARelayAreOff` in `tests/lab/sim/sources_test.cpp`, and `test_the_test_picture_starts_after_a_lecture_while_the_other_encoder_is_off` in `tests/operations/standby_input_test.py`.

**Cost.** Servers that are off cannot be told from servers beyond a split. So a standby that starts behind a split, or while the leader is down, shows its image or the test picture until it hears the leader, as in 0.4.0.
A time limit would not cure that, and would delay every such start.
