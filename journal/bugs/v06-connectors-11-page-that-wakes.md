# A laptop that woke put its screen on the air

**Found by** an independent test of the connectors.

**How it showed.** A guest took over, and later closed the laptop. The hall came back. When the laptop woke, the hall was hung up on and the class saw the guest's screen.

**Cause.** The claim to take over went with every later call of that page, and beat any hall.

**Fix.** A claim holds only against a call that began before it was made. And a page whose computer has slept for 12 s sends nothing more until the instructor shares again, even if nobody else presents.

**It came back.** A later fix let a silent page keep its place for 15 s, counted from when the encoders hung up. The find's laptop sleeps for about 18 s, so it had the class again. Only the last run of all the scripts showed that. The limit for a sleep was 30 s, and is now under the time for which a place is kept. A shorter sleep counts as an outage, through which the first presenter keeps the class.

**Test.** `ingest.Rivals.APageTakesOverOnlyFromOneWhoWasOnWhenItsButtonWasPressed`, and "a computer that has slept" in `browser.uplink`.

**Cost.** A clock that is set forward by over 12 s counts as a sleep, and so does a stall that long. The instructor must then share again.
