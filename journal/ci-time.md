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
