# One seminar's cap took a class's seats

**Found by** an independent test of the core.

**How it showed.** Beside one viewer at 30 Mbit/s, a relay that was 10% busy refused students of a class at 3.2.

**Cause.** A thread's seats were counted at the highest cap of its lectures, and each seat claimed one of those.

**Fix.** A thread counts its seats at the mean cap of its viewers, and its budget says so. Each lecture converts that to its own cap.

**Test.** `AHostOfTwoLectures.CountsEachSeatAtItsOwnCap`.

**Cost.** `relay_cpu_seats` now moves with the mix of viewers.
