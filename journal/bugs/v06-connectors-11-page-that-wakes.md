# A laptop that woke put its screen on the air

**Found by** an independent test of the connectors.

**How it showed.** A guest took over, and later closed the laptop. The hall came back. When the laptop woke, the hall was hung up on and the class saw the guest's screen.

**Cause.** The claim to take over went with every later call of that page, and beat any hall.

**Fix.** A claim holds only against a call that began before it was made. And a page whose computer has slept for 30 s sends nothing more until the instructor shares again, even if nobody else presents.

**Test.** `ingest.Rivals.APageTakesOverOnlyFromOneWhoWasOnWhenItsButtonWasPressed`, and "a computer that has slept" in `browser.uplink`.

**Cost.** A clock that is set forward by over 30 s counts as a sleep.
