# The faults of 0.3.0, tried again

A review of 0.3.0 listed its wrong answers, and what it told operators wrongly. Someone who had written none of the cures then tried each as a user would, and with another input of the same kind.
Real processes ran on loopback with Chromium, on a machine with 32 vCPUs and a load of 25 to 95. The faults of seats are in [their own entry](seats.md).

The existing tests passed. Yet four rows misbehaved when tried, and two had no test, so a passing test says little about the next input.

## Wrong answers and stops

Each scenario ran in `sim` with seeds 1, 2, 3 and 41.

| fault | what was seen | another input | test |
|---|---|---|---|
| An anchor over two page turns gave wrong pixels. | The seeded lectures and the encoder's own check pass. The review's program was not run, as it uses a class that is gone. | None beyond the 24 seeds of the test. | `RandomLecture`, `WrongPicture` |
| `lost-term` | All twelve checks hold, and the longest gap is 4.5 s. | The other side restarts: all hold. Behind a cut of 9 s, 9 to 13 viewers are refused for want of a key, and the longest gap is 6.5 s. | `Leadership.ViewersOfATermThatEveryServerHasForgottenAreLiveAgain` |
| `old-epoch-returns` | All hold, and the longest gap is 2.9 s. | Three relays return in place of one: all hold. | `Leadership.ARestartedEncoderGoesOnWithTheEpochThatWasHeardLast` |
| `first-site-is-lost` | All hold, and ten joiners are refused. On real processes a joiner's page named the cause, `holdfast_keys_blocked` was 1, and it played 2.9 s after `declare-dead`. | The leader dies 5 s after its site; or the second site is lost. All hold. | `Leadership.JoinersAreToldWhyWhenMostVotersAreLostWithTheLeader`, `standby_test.py` |
| `bridge-flap` | One leader and no gap over 96 ms, also in `trial`. | One-way cuts: all hold. **The bridge restarts: check 2 failed in one seed of four.** A standby that led for 156 ms left four decodes out of its record. Every decode is now recorded. | `Leadership.OneLeaderReachesBothSitesThroughTheRelayThatJoinsThem` |
| A restarted standby was not ready. | On real AV1 at 960x540, it was ready 1.3 to 3.6 s after each of 20 restarts, among kills and pauses of relays, over 4 minutes. | The test restarts it after 400 s. Two hours were not tried. | `Leadership.ARestartedStandbyIsReadyInFiveSecondsLateInALecture` |
| Keys were 9 ms apart when the encoders named other voters. | The tests pass, and `doctor` and `status` name the difference. | None. | `KeyFence.KeepsKeysApartWhenTheEncodersNameOtherVoters`, `standby_test.py` |
| `late-key` | All hold, also in `trial`. | Pauses of 700 ms; two encoders. All hold. | `Leadership.AKeyThatAPauseHeldBackPutsOffTheNext` |
| A replayed claim stopped keys. | The test passes. | None. | `KeyFence.AReplayedVoteRequestBindsNoVote` |
| A replayed health report showed a dead relay as well. | The tests pass. | They cover four earlier lives, a restarted encoder and the other encoder's reports. | `heartbeat_test.cpp` |
| `check-11-switched-off` | On the records that 0.3.0 makes of it, check 11 now fails 27 times. Today's servers pass it. | None. | `Seats.BriefFaultsInARowDoNotSwitchTheCheckOff` |
| The patent licence was missing. | It is in both built packages. | The test also reads the player's copy, and packages a build with no decoders, which is refused. | `install_test.py` |

## What the operator is told

| fault | what was seen | another input | test |
|---|---|---|---|
| The standby has no source. | Both encoders warn, `holdfast_standby_ready` is 0, and `status` exits 1. | Its SRT sender hangs: the same. | `PairTest.AStandbyWithNoSourceIsAWarningOnBothPages`, `alerts_test.yml` |
| A few viewers are far away, or on thin links. | Only the students' links are named. | Five at 400 ms, two at 900 ms, and six on 1.2 Mbit/s: the same. | `thin_links_test.py` |
| A server's own link is thin. | A relay on 25 Mbit/s is named after 8 s. | A relay on 10 and an encoder on 1.5 Mbit/s are named. **On 4.5 Mbit/s a relay was blamed for a second.** Mended: loss that all shared stays the encoder's for 10 s. | `thin_links_test.py`, `SharedLossStaysTheEncodersForAWhileAfterItServesOneRelayFirst` |
| A drain is cut short. | `drain` and the page give the number of viewers dropped. | Room for only two of five; SIGTERM; a kill after 150 ms. A relay that hung was said to have ended, and the words now cover both. | `drain_test.cpp` |
| The sound is silent or absent. | A warning and a metric. | It falls silent after 3 s; only the standby's input has no track. Both are told. | `sound_test.py` |
| Two encoders. | Each page names the leader and links to the other, and a dead one's says "No answer". | The leader is paused for 13 s. **It woke with a false time for the takeover, and one false point in its chart.** Both are mended. | `standby_page.test.js`, `ALeaderThatWakesReplacedDoesNotGuessWhatItMissed` |
| The relay table at 390 px. | A relay's number is beside its state. | At 320 px nothing scrolls sideways. | `standby_page.test.js` |
| The demo's "Stall a viewer". | One guest, **but the students' links still turned amber**, twice in two tries. A third of the demo's links are poor, so one freeze was enough. Mended. | After the mend, two more stalls blamed nobody. | `OneViewerWhoStallsIsNoEvidenceAgainstPoorLinks` |
| `swarm` on another stream; a relay or an encoder of the last release. | `swarm` watches "seminar". `swarm`, `status` and `doctor` name the version, which had no test. | A new relay under an old encoder names the protocol. | `swarm_stream_test.cpp`, `upgrade_test.py` |
| `--report` names the scenario. | It is refused. | Both kinds of link, `trial`, and a run's notes: all are refused. | `RealProcesses.NoReportIsWrittenOverAnInput` |
| A capture is stamped in the future. | Three SRT senders whose stamps ran ahead gave true delays, but they did on 0.3.0 too, so they show nothing. | A new test handed the capturer such a stamp, and it passed it on. It now takes it as the present. | `Capturer.GivesNoCaptureFromTheFuture` |
| `lossy-link` left TCP clean. | On the link `far`, Chromium stays on WebTransport, at 130 ms and 7.6% loss. | With UDP blocked and 200 ms, its WebSocket has a round trip of 207 ms. | `network.test.js`, `LossyLink` |

The first mend for the stall blamed a few poor links only after 15 s of freezing with no break. A student on WebSocket at 12% loss was then named after 19 to 43 s in eight runs, as its
freezes come in bouts. A second freeze within 15 s is now enough, and all eight were named after 17 s, when the encoder's start stops excusing them.

## The upgrade

A fleet of 0.3.0 with two encoders and three relays was upgraded one server at a time, on the config file and the ticket that 0.3.0 had made. Chromium watched real AV1, and a fleet page stayed open.

| step | the student's page | `status` and `doctor` |
|---|---|---|
| The new program is installed. | It is live. | Both name the old version. |
| The first encoder restarts. | It is live, from the old standby. | `status` names the old leader's version, and `doctor` each old server. |
| The second encoder restarts. | "The broadcast has stopped". | Each relay is "rejected" for its protocol. |
| The relays restart, the last two in 15 s. | It reloads once, and is live 1.8 s later. | Both exit 0. |

Two things were mended. The first new leader said that it "took over", and `doctor` said only that a rejected relay was not attached.

All 151 scenario files of 0.2.0 and 0.3.0 load. The flags in both manuals exist, but for `--save-versions`, which the changelog names. Each built package has 77 pages with 233 links, and none is dead.
