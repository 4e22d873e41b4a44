# Five tests that had become kinder (T5, T7, T9, T11, T16)

**Found by** a reading of every change to the tests between two releases. Each was run again at its old strictness.

| id | what had changed | now |
|---|---|---|
| T5 | The hall that loses its relay was deleted with the cure that was taken out. | It is back. It still fails, with 108, 62 and 89 gaps on seeds 1 to 3, so it is an expected failure of `crowded-building`, with ceilings of 120 gaps and 1,100 ms. No cure was tried. |
| T7 | `satellite.json` lost its span with no key. | Its test has the span again, and 20 keys fall in it. That is the new known issue `keys-for-a-far-viewer`. |
| T9 | Two tests of a power cut passed with two late returns, and no mark. | They demand all twelve checks, and pass. |
| T11 | A frame through a jam may wait for a deadline, and a starved joiner's deadline grew by 375 ms. | Unchanged. The first test bounds that deadline. The second gives 1,875 ms for a block of 2,000, all of which check 7 excuses. |
| T16 | For a named lecture, one relay's log satisfies the checker's count of logs. | We took away each of the 31 files of a run of three lectures in turn, and no run passed, since the sessions show a missing relay. `TheRecordsOfSeveralLectures.AreRefusedIfAnyServersLogIsMissing` keeps that. Seats in lectures that the notes lack are still not summed. |
