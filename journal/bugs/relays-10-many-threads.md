# relays/10: many threads blinded the CPU's limit

**Found by** an independent test of the relays.

**How it showed.** A relay with 16 threads on part of one core admitted all 420 students, and those who watched fell to 3 frames a second.

**Cause.** The gauge adds a fixed allowance to the work that it expects of a thread, so that an idle relay's wake-ups do not make it look slow. Seats grow with the threads, so each thread kept at least 17, however busy it was.

**Fix.** The allowance is shared among the threads as the relay gets busier, and wholly so at its target. To divide it at all times would let an idle relay's noise take seats away. One thread is judged as before.

**Test.** `CpuGaugeWithWaste.ManyThreadsOnPartOfOneCoreAdmitNoMoreThanItCarries`. Before, 16 threads admitted 1.7 times what the core carried.
