# The presenter's page misled in four states

**Found by** a trial of the pages in a real browser.

**How it showed.** Pause with no connection said that students saw a notice. An early page named no lecture, and did not say when it would begin to send. A page that had been taken over from said for ever that someone else presented, and a new one did not say so at all. A denied microphone was mentioned only once the lecture was live.

**Cause.** The page put its own wishes before what the hosts confirmed, and the ingest host told it nothing of a planned lecture or of another presenter.

**Fix.** Reconnecting goes before Paused. The ingest host asks control for a planned lecture's title and time, and passes on whether the leader has a source. The microphone's warning comes with the browser's answer.

**Test.** `browser.waiting_presenter` and `browser.presenter`.

**Cost.** One request to each control host every 10 s, for each lecture whose page waits.
