# `recording delete` deleted what it said it had not

**Found by** an independent test of the recorders (usher/03 and 04).

**How it showed.** With a hung disk it said "Nothing was deleted", and the request went through later. And it refused a live recording only after a recorder that had missed the pause's end had deleted it, which the other then followed.

**Cause.** A timeout was taken for no effect, and each recorder judged by its own news.

**Fix.** On a campus the command first asks control whether the lecture is being recorded. With no answer from a recorder it says that none has confirmed the deletion.

**Test.** `operations.off_the_record` asks for a deletion while no recorder knows that the pause is over. `operations.retire` has a recorder that takes a deletion and does not answer.
