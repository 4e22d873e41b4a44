# ops2/05: a class that came before the encoder was taken for a lost source

**Found by** an independent test of the changes to `status`.

**How it showed.** The encoder had stopped while live, with nobody watching. Students opened the page, and then it started. The source was red, "Students were watching", and `HoldfastSourceLost` would have paged.

**Cause.** A relay with no parent keeps the last state of the source, "live". Any connection to it then counted as the audience of a lecture.

**Fix.** A relay counts a lecture only while it is attached and the stream reaches it. It costs nothing.

**Test.** `DiagnosisTest.AClassThatComesWhileNoEncoderRunsHasSeenNoLecture`.
