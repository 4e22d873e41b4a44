# The timeline missed a slide that changed only its title

The project's own records had it.

**Cause.** A page was new only if a tenth of it differed.

**Fix.** It is also new if 170 pixels of its thumbnail changed at one stroke, where there was writing and nothing had moved in the seconds before. A lower threshold alone would mark typing, added lines and a camera's inset. The number was chosen by the size of a pointer, and tried only on made-up pages.

**Test.** `Slides.AreFoundWhereOnlyTheTitleChanges…`.
