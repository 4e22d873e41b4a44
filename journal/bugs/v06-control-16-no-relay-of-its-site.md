# A lecture got no relay of its site

**Found by** an independent test of the control service.

**How it showed.** Four of twelve lectures lacked their site's relay, and one whose `site` was changed while open never got it.

**Cause.** Room ranked above the site once a relay was half booked, and placement stopped at three kept relays.

**Fix.** A lecture is owed one relay of its site while that keeps its 15% of seats to spare. If it has none, it shows a fault.

**Tests.** `KeptChanges.ALectureGetsARelayOfItsSiteHoweverLateItNamesThat` and `KeptChanges.LecturesGetARelayOfTheirSiteUntilThatIsFull`.

**What failed.** Owing it whatever the load left those relays no seats to spare, which `Placement.ClassesThatFitTheFleetButNotTheirSiteGoElsewhereToo` caught.
