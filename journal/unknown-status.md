# Good is a claim

**Problem.** In a browser the fleet page was wrong in ten ways. With one relay's link held to 5 Mbit/s, 18 viewers froze 41 times under five green cards. With every relay dead, Capacity was "Good. 0 free seats".
They had two causes. An area was good whenever there was no evidence against it. And the only card that spoke of freezes was the one for students' links, which dropped any freeze that a server's fault might explain, whether or not that fault was on show.

**Choice.**

- The outcome has a card of its own, which looks at no cause. The five areas only say where to look.
- There is a level between good and warning: unknown.
- The watch records samples and judges nothing. A verdict asks a timeline how long its condition has held. That replaced 24 stored streaks, and `fleet_watch` went from 713 lines to about 260, beside a watch of the hosts that knows no lecture and one of the encoders.
  The whole folder did not shrink. The cost is that a fault older than its timeline is "over 89 s" and not "2 h".

All but four of the 113 tests of the diagnosis passed unchanged. Two expected "down" of a relay that was never heard, and two expected a verdict on a room's Wi-Fi within 6 s.

**Whose link.** [An earlier try](bugs/k13-whose-link.md) withheld that verdict, which left the page green. Now both cards are unknown for the 15 s that a relay needs to find a policer, while the students' card is amber at once.

**The count of viewers.** A relay left out a viewer for 2 s after it came, and kept it for 1 s after it went. Behind the thin link 18 viewers were counted as 13 to 18.
Each viewer already tells each relay whether that one feeds it, and going by that word gave 17 to 19, with 27 of 29 samples exact. The wait stays only for a viewer whose last relay had fallen silent.
That still gave 16 to 21 in two runs of 40 samples, with 76 exact. Each error lasted one sample: the heartbeat of one relay was from before a move, and the other's from after it.
Sending viewers' ids would be exact, but a heartbeat has 16 bytes to spare. A median of five fails when three errors lean one way.
So the count shown is that of the one among the last four samples which is nearest to the count shown before. Six runs then gave 18 in all 240 samples. The price is that a real change shows 3 s late. Verdicts still use the newest sample.

**A policed standby.** A train that lost its end passed, since a wide link with a short queue does that too. Now four fifths must arrive, and every other attempt spreads its trains out, which a short queue passes and a policer does not.
That alone failed the test: the bucket filled again during the wait for each slow train, and the trial passed on four fast ones. So slow trains now add up, and only a trial with none may end early.
From 100 ms away a policer of 7 Mbit/s still passed for a need of 10, since each train waited for its answer, and the trial averaged 5.5. Now trains leave every 50 ms unless an earlier one is later than the quickest answer so far.
That replaced the rule that a far trial has fewer trains. A judge had to learn to close a train when the next begins, or one lost datagram would have cost its verdict.

**A leader that wakes.** My first guess was that only its sessions were stale, so its claim waits for a heartbeat that echoes a time after the pause. On real processes it still claimed to lead in one run of two,
because the page's last sample was from before a short pause. Now any pause of the process causes a new sample.

**A source lost in a reboot** needed [a lecture that is kept on disk](../docs/lectures.md). The relays' own memory of a lecture was then deleted.
