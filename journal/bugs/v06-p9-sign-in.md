# Small faults of signing in

**Found by** a review of the pages. An independent test of control and access found the first by reading.

| how it showed | cause | fix | test |
|---|---|---|---|
| A student whose id has spaces around it had no name in the attendance. | Sign-in stored the id as it came, and relays report it trimmed. | Both trim it. | `operations.shutting_out` |
| An instructor who watched was in the attendance. | The ticket did not tell the role. | It does, and relays leave it out. | `operations.sign_in` |
| A revoked student was told to open the lecture again. | All refusals shared that advice. | That page has none. | `operations.shutting_out` |
| The instructor's page gave UTC, and the presenter's page local time. | Control does not know the browser's zone. | The browser writes the time. | `browser.teaching_day` |
| `/present/#ID.KEY` was not found. | Only `/present` was served. | A redirect. | `operations.launches` |
| "Too early" gave no date, though the lecture was tomorrow. | The refusal had none. | It has the start of the link, or of its one lecture. Relays do not know when a course's next lecture is. | `browser.states`, `operations.kept_changes` |
