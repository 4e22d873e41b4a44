# K41: fault tests had been loosened, deleted or left on a lucky seed

**Found by** a reader who compared the tests of 0.4.0 with those of 0.3.0.

**How it showed.** CI was green while the customer's own `rough-tree` failed a check in `sim`, since no test played any of the customer's fault scenarios. Saved findings asserted only the check that had once broken, on one seed.

**Fix.** `tests/lab/played` holds every saved fault scenario to all twelve checks, and `misses.toml` names each rule that is expected to break. The second checker's 41 deleted scenarios are back.
The assertions that had been dropped are back beside the weaker ones, and marked where they fail.

| restored | result |
|---|---|
| a full link's median delay of 224 ms at most; all checks for a building's full link and for a longer route | pass |
| `Seats.ThatViewersOnlyBorrow…`; all checks for `shaky-podium` | fail: `false-full`, `lone-restart` |
| 28 frames a second on a link that stays slow; 20 at a lone slow relay | 26 and 5: `slow-relay-link` |
| a building live again in 5 s; no freeze at 450 Mbit/s; 1.9 times the bytes behind a full link, on four seeds | 54 viewers late, 155 freezes, 2.01 and 2.06: `crowded-building` |

**What is weak.** A miss is filed under a known issue by the rule that it breaks, and most were not traced to a cause. Any change of timing moves the list: a few of the fixes moved about twenty entries, both ways.
At first it had no counts. A second reader pointed out that one gap and 10,000 then pass alike, so each marked assertion has a ceiling.

**Cost.** About 2,000 CPU seconds in CI. These tests do not run under the sanitizers.

**A second reading** found the 41 scenarios equal to those of 0.3.0, and all played. It added what was still missing.

| now tested | by |
|---|---|
| a spare parent that does not answer; a hub's choice of a spare | `Uplink.AsksAnotherSpareParentWhenTheFirstDoesNotAnswer`, `Root.OffersAHubAnySibling…` |
| a hub on a slow link | `AHubsSlowLink.SendsItsViewersElsewhereAndAdmitsNone`, which passes, although bytes sent to children still count as arrived |
| a picture that comes through a jam | `ThePlayout.ShowsWhatComesThroughAJammedLink` |
| check 10, and check 3 but for the age, on real processes | `RealProcesses.*`, `RollingRestart.*` |
| all twelve checks in four tests of leaders and standbys | `tests/lab/sim` |

Still without a test are the [five rules](../stored-states.md#what-stayed) that can be taken out unnoticed, and the order of the swarm's packets. Seeds 8607482, 8705628 and 9404325 pass today, and the last two are not saved as scenarios.
