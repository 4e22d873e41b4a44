# An encoder in a split guessed whether a lecture was over

**Found by** an independent check of clients' records (ledger/06). The opposite guess was known (K30).

**How it showed.** A hall's leader served its class beyond a split for over `ends_after_s`. The presenter then called the standby's side, which ended the lecture for good.

**Cause.** An encoder doubted its right to end a lecture only while it had no source. And one that still doubted after 2 s went on with the old lecture, which shows the next presenter to the last class.

**Fix.** An encoder remembers that it lost its source together with the other encoder. While it cannot speak for the fleet it makes neither guess: it shows nothing, and `status` says what to run. After a split heals it waits up to 3 s for the other side's plan.

**Tests.** `operations.long_split`, and `Plans.NorDoesItGoOnWithALectureThatMayBeOver`.

**Not taken.** Doubting whenever the other encoder and any relay are unheard would darken every later lecture after the loss of a site. Remembering the split, and keeping the guess after 2 s, would have widened K30.

**Cost.** If a hall loses an encoder, a relay and its presenter's call together, and gets no source for `ends_after_s`, its next source waits for `lecture start`, `lecture end` or `declare-dead`.

**A restart in the split** made the encoder forget it, and end the lecture after all. While the other encoder has a source, or may have, each now keeps an empty file `encoder-N.STREAM.paired` in its state folder. One that starts with that file doubts until it hears the other or every voter (`test_nor_does_one_that_restarts_in_the_split`). So the cost above also comes after a power cut in mid-lecture from which an encoder and a voter do not return. An encoder that has lost its disk still forgets.
