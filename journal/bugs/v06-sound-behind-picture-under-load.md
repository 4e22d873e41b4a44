# Sound was over 80 ms behind the picture on an overloaded machine

`browser.sound` found it in a full run of the tests: 96 and 109 ms against a limit of 80. Release 0.6.0 failed alike, with 63 to 95 ms.

**Cause.** We split each clap's offset into the core's plan, the sound's lag in the page and the picture's. The core's was 57 ms, loaded or not: 50 by design, and Opus's 6.5 ms of look-ahead, which nothing made up for.
The page delayed the sound by a mean of a mean of the pictures' lag, and held pictures by what that mean left over. A few slow pictures at the start raised it for five seconds, in which quick pictures were not held: 57 + 64 - 24 = 97 ms.

**Fix.** The pictures' lag is a median, and a picture is held for wherever the sound really is, with Opus's delay.

| 12 runs each, three at once beside 28 busy loops on 4 cores | least | median | most |
|---|---|---|---|
| before | 49 ms | 60 ms | 75 ms |
| after | 43 ms | 48 ms | 56 ms |

**Wrong guesses.** That a change since 0.6.0 did it, and that the core's 50 ms must go. They give a resend its time.

**Cost.** With sound on, a browser shows the picture 6.5 ms later.

**Test.** "pictures that were slow at the start…" in `browser.speaker`, which had 116 ms without the fix.
