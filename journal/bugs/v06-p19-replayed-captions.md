# Four faults of captions and slides in a replay

An independent test of the pages found them.

**How it showed.** Lines that came together showed for 0.5 s. Slides stayed away when one recorder died. A search missed curly quotes and phrases across two lines. An empty transcript said for ever that it was being fetched.

**Cause.** A turn had a fixed length. Only a failed video changed the recorder. The search went row by row. Nothing closed the panel.

**Fix.** A line stays for 50 ms a character. A failed fetch asks for the list again. The search folds quotes and spaces, and runs across rows. An empty panel closes.

**Tests.** `Cues.ThatCameTogetherEachStayUntilTheyAreRead` and `web/tests/recording.test.js`.
