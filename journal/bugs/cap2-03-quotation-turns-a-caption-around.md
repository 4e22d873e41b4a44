# A caption that quoted Arabic or Hebrew was laid out from right to left

**Found by** an independent test of the fix of field/77, which caused it. It was never released.

**How it showed.** `THE GREETING IS السلام عليكم` got the mark U+200F, and so did such lines in Hindi, Korean, Japanese and Chinese.

**Cause.** A word with no lower-case letter counted half, as a likely technical term. That is every word of a script with no case, and a clause with no spaces counted as one word.

**Fix.** Every word counts whole, and two letters of a script with no spaces count as a word. Words in capitals only lose a tie.

**Test.** `CaptionText.AQuotationTurnsNoLineAround`. The tester's five lines had all been marked.

**Cost.** An Arabic or Hebrew line that starts with a Latin term and has more such terms than words of its own reads from left to right, unless the captioner marks it.
