# One holder of a course link can take its classmates' seats (no fix is possible)

**Found by** a review of the manual.

**Why no relay can prevent it.** All that a relay learns of a viewer is the link, an address, and what the client says. Sixty students behind a hall's one address send just what one student with sixty tabs sends. A rule that refuses the second refuses the first.
Seats that were taken before another class was booked could be won back only by evicting watchers, who may all be rightful.
Personal links and sign-ins do tell people apart, and have a limit.

**Test.** `operations.open_holes`, marked `shared-link`.
