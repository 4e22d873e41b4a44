# A presenter was cut off at the booked end with no word

**Found by** a review of the pages.

**Cause.** The page showed the end only as a small time under the title, and had one text for every kind of end.

**Fix.** For the last 5 minutes it warns, by the hosts' clock, and says who can extend the lecture. Afterwards it says that the booked time is over.

**Test.** `browser.waiting_presenter`, which also opens the link as `/present/#ID.KEY`.
