# The fleet page said what was not so (P11 to P15, P17)

**Found by** an independent test of the pages, in a real browser.

| id | how it showed | cause | fix | test |
|---|---|---|---|---|
| P11 | A lecture whose input could not be opened had an empty page, and counted as waiting for a presenter. | Control passed the request to an encoder that it knew had stopped. | It answers with the title and the lecture's troubles. The card says "Cannot begin". | `CampusTest.ALectureWhoseEncoderStops…`, `browser.campus` |
| P12 | Just after 23 s with no source, the students' card was good. | A viewer who is told of a lost source counts no freeze, and the card remembered only freezes. | It recalls any standstill that had viewers. | `DiagnosisTest.APictureThatStood…` |
| P13 | After a pause of control, "0 of 4 relays in service". | Its own pause counted as the hosts' silence. Only its start was allowed for. | A pause is treated as a start, for the hosts that were heard before it. | `CampusTest.HostsAreAwaitedAfterControlsOwnPause` |
| P14 | "98 freezes. The cause is not known", once those who froze had left. | Freezes were remembered for a minute, and poor links not at all. | If nothing else is blamed, the links that were poor at the freezes are named. | `DiagnosisTest.PoorLinksStayNamed…` |
| P15 | The demo's buttons hit one lecture and did not say which. | | The reply names that lecture, and links its page. | `browser.fleet` |
| P17 | "3 relays in service: relay-2 is down"; an ended lecture under "Next"; empty lectures before watched ones; "Live Live"; "recorded on 1"; "relay 3" found nothing; "No answer" after a change of token. | Each its own. | Each a few lines. | `CampusTest.ARelayThatALectureCallsDown…`, `.AWatchedLectureStands…`, `browser.campus`, `browser.standby_page`. The two wordings have none. |

The C++ tests were seen to fail without the fixes; the browsers' were not run without them.

**Left as it is.** After "Add loss" a campus's cards stay green, since they show what harms a class and the loss is repaired. The lecture's page, which the reply links, shows the poor links. Two rows may doubt a relay's link, and the demo does add the loss there. The time of an early end is not stored, so that row keeps the booked times, and its heading says so.

**Cost.** None measured.
