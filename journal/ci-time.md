# A CI that is quick enough, and fails only for a reason

**A test failed once in CI, and never here.** It was `QuicEndpointTest.TellsItsViewersWhenItGoes`, and CI kept none of its output. We first suspected a session that was on its way between two threads, but 1,280 runs on a quiet machine passed.
Beside other tests, the sanitized build failed within 300 runs: a client had got a packet from a stranger. A relay goes on sending to a viewer that its test has killed, and the kernel gives that port to the next socket that asks.

That test now ignores other ports than its server's. Any test that counts packets has the same weakness, so CI also gives each C++ test a network namespace of its own, by `HOLDFAST_ISOLATE_TESTS`. That needs root, and `./test.sh` must not.

**CI took 2,052 s of the 2,100 that we allow it,** before recording, presenting and sign-in had any tests.

| change | what it gains |
|---|---|
| clang-tidy 22, which does not search system headers | 14.5 CPU seconds in place of 36.3, on three files. Lint was about 200 CPU minutes. |
| Tests that need no real time run beside the linters. | One simulation of 143 s had started last, and run alone. We did not measure this apart. |

Four checks that are new in that version are off. One repeats `cert-env33-c`. The others object to constant strings in tests, to zeroing libaom's settings, and to a method that calls its base's.

Running the sanitized and the plain real-time tests together would save about 200 s more. We did not, since on a full machine two of 2,005 tests failed for lack of CPU.

## From 42 minutes, by a schedule

CI had grown to 42 minutes. Its stages ran in turn, and in the longest two only eight files ran at once, mostly waiting. So we measured each test once, on five cores of a busy machine:

| work | tests | seconds | of CPU | on five cores |
|---|---|---|---|---|
| operations | 341 | 3,884 | 1,020 | 263 s, with the cores 78% busy |
| browsers | 49 files | 1,624 | 2,142 | 864 s, at 50% |
| other C++ tests | 1,804 | 2,200 | 580 | 441 s |
| the last and operations, sanitized | 2,143 | 6,100 | 2,750 | 810 s, at 68% |
| simulations, with `played` | 1,422 | | 5,400 | |
| mutants, mostly compiling | 67 | | 1,040 | |
| linters | 774 files | | 2,150 | |

We guessed 6,000 CPU seconds for the sanitized simulations, and they took 8,600. In the first whole run the tests used 22,000, or 11.5 minutes of 32 cores. That is the limit, and two thirds of it is simulation.

| change | what it gains |
|---|---|
| Each Python case is a test, in its own network namespace. | The longest takes 145 s. The cases of `standby_input` alone had summed to 621 s. |
| A test in real time books the cores that it used last time, as a resource of ctest's. Half of all cores can be booked. | About 50 cases of operations fit at once, and not 8. A browser's file books up to 3.4 cores. |
| Simulations, mutants and linters run beside them, under `SCHED_IDLE`. | The other half is used. Simulations of over 220 CPU seconds get `nice 10`, or the run would end by waiting for them. |
| clang-tidy's passes are remembered, by the files that `clang-scan-deps` lists. | An unchanged file costs a hash, and not 2.7 s. No preprocessor runs. |
| The mutants compile through ccache, and ccache ignores the checkout's folder even with debug information. | A fresh clone finds both in the cache. |

**Why half.** The runs above were denser, beside other work at idle priority, and no test failed for want of CPU. A denser schedule would gain little, since the simulations need the rest.
With 110% booked, `browser.tree` failed, since relays stood still for 0.3 s. It now books four cores. `pool` and `presenter` ran alone before, and book two and four.

**The first whole run** took 1,119 s, with caches that were partly warm and some other work on the machine. The builds and fuzzers ended at 191 s, the tests in real time at about 750 s, the plain simulations at 865 s and the sanitized ones last.
No test failed for want of CPU. The sanitized simulations ran only 13 at once, which left up to 16 cores unused. Now each build's may run on three quarters of the cores.

**An edit of the relay.** Without the profile, an edit of `seat.cpp` built `holdfast` and `relay_test` in 5 s, and the 332 tests ran in 10 s on four cores. That is one run.

**Not chosen.**

- *Sets of cores.* Priorities leave no core unused when one kind of work runs out.
- *A faster linker.* All links but the profiled relay's take 17 s of 4,900.
- *Precompiled headers.* They would help only a cold build, which takes 165 s on 32 cores, and they would hide missing includes. We did not try them.
- *`-O2` for the sanitized build.* Two simulations took 31.0 CPU seconds, against 30.5 at `-O1`.
- *One thread for every simulation.* Only a few have more, and we put their waiting at 700 CPU seconds.
- *Remembering a simulation's result.* It would save most, but a test that did not run shows nothing.

**Wrong at first.** ctest reads a folder's scripts before its tests, so the browsers' bookings were lost and all started at once. And the launcher, being Python, passed on its ignoring of SIGPIPE, which made each test kinder.

**The chance failure of `thin_links`** was [a bug of the product](bugs/v06-k20-standby-called-ready.md).
One failure is not traced. In `monitoring`, a relay that the test had stopped got SIGHUP and ran on, just as the shell that had started ctest in the background ended. We suspect the kernel's signals to an orphaned process group.

**At the release** a run with warm caches took 1,152 s, against the aim of 900. Its tests used 30,700 CPU seconds, which is 960 s of 32 cores by itself, and 18,300 of those were simulations. The two runs before it each failed one test by chance.

**Next.** Only cheaper simulations can gain much. A C++ test that fails still removes its own folder.

## Failures by chance, by cause

Two passes of the browser tests and two of the operator's, at a load of about 100, showed none. A whole run beside a cold linter then showed four.

| test | cause | now |
|---|---|---|
| `browser.recording` | It read the first range of a buffer that was empty for a moment. | It waits for one. |
| `names`, a swarm's return | It read the encoder's count of members after 8 s. The relay had them after 4 s, but that count follows up to 4 s later, in 0.7.0 too. | It reads the relay's count, at the same moment. |
| `browser.far_and_thin` | It counted frames from the next clap on, which may come before those that were on their way. | It waits the whole second that a clap can take. |
| `trial`, lectures that come and go | It named the leader, but the standby had taken over during a stall. | It takes either. |
| `browser.presenter_words`, in the next run | A bug of the page: just after the end a host may not know the booking, and the header lost its time. | The page keeps it. |
| `booked_start`, a latency of 4 s | FFmpeg's call ended after 6 s, and it logged nothing. Six more runs passed. The kernel logged no crash, so a signal ended it. The pool's rig took any process or thread with the id of a former encoder for that encoder, ids wrap at 32,768, and a test of rooms kills them all. That fits, and is not proved. | The rig takes only a process that writes to its agent's log. |
| `rooms`, a presenter's return | [A leak of the product](rooms.md#leaks-of-the-second-version), which showed in about one sanitized run of three. | Cured. |
| `thin_links`, a policer | It policed only UDP, so viewers could turn to TCP before their relay noticed: 6 of 85 runs of 0.7.0, and none of 60 with TCP shut. Repeating it on a full machine showed a bug too, in 12 of 36 sanitized runs: `status` blamed the links of those who left a suspect relay. | TCP is shut, and `status` keeps its doubt. |
| `cuts`, a marked leak | It did not show, since the recorder was killed before its note had a copy. Watching for longer was no cure. | The test waits for that note. |
| seven others | A second reader stopped processes at random for 1.5 to 2 s, and read the new tests for races. | They wait for conditions. |

The mixer's tests also needed PulseAudio, which nothing installed. Only a new machine showed that.
