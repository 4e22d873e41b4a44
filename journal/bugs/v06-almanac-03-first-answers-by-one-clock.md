# Control gave its first answers by its own clock alone

**Found by** an independent test of a campus's record (`tests/finds/almanac/03`).

**How it showed.** For about 0.4 s after a start with a clock 40 days fast, a live lecture was `ending`, lists and attendance were empty, and a link was refused with "has ended".

**Cause.** The campus's time is that of most machines, and none had reported yet. Only changes waited for the hosts.

**Fix.** In the 2 s after its first request, questions, changes and sign-ins wait until most listed machines agree on the time. A campus on one machine does not wait.

**Test.** `test_control_that_starts_with_a_fast_clock_answers_by_the_other_machines` in `operations.other_machines`. Sign-ins have no test of their own.

**Cost.** Answers take up to half a second longer just after a start, or 2 s if most machines are unheard or disagree.

**What remains.** After those 2 s, control that hears nobody still has only its own clock. The fleet page does not wait, and shows the hosts as unheard meanwhile.
