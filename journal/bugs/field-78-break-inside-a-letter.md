# A long caption with no spaces was broken inside a letter

**Found by** two independent tests, with real content and of the player (`player/09`).

**How it showed.** The second row of a Thai or Khmer sentence began with a bare mark, and a joined emoji was cut in two.

**Cause.** The break stepped back only to the start of a code point.

**Fix.** It steps back to the start of a grapheme cluster, and on past a virama or a vowel that is written before its consonant, where Unicode 14's clusters allow a break.

**Test.** `CaptionText.ALetterKeepsItsMarksAndItsStackedConsonant`, at every offset in Thai, Khmer, Devanagari and emoji. A break can still fall between two letters of a word.
