# After a pause of the encoder, a recording's next slide came before its sound

**Found by** an independent test of the inputs, as a lead.

**How it showed.** Both encoders were paused for 1.5 s between two slides, and the next slide was shown that much early.

**Cause.** A slide's time was reckoned once, before it began to wait. The sound then moved the recording's timeline by the pause.

**Fix.** A slide that waits looks at the timeline ten times a second, and the encoder's place is brought up to date with it.

**Test.** `Recording.OfSlidesShowsTheNextOneWithItsSoundAfterAPauseOfTheEncoder`.

**Not reproduced.** The lead also had the standby unready for 10 s. In two runs before the fix and two after, with a slide every 20 s, its source stayed live.
