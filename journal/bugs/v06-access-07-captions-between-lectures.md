# What was captioned after a lecture reached the next class

**Found by** an independent test of access.

**How it showed.** Words from after `lecture end` were in the next lecture's transcript.

**Cause.** A hall's relays go straight on to the awaited lecture, with the same token.

**Fix.** From a lecture's end until the next has begun, a post gets 409. That holds for an end by time too. A relay that hears no encoder cannot tell, and gives 503, so that the captioner turns to another.

**Test.** `operations.hall_doors`.

**Cost.** Between lectures a captioner can try only the address and the token, with an empty post.
