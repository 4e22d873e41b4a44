# Leads about control and the operator's tools

**Found by** independent tests and a review of the design, none of which had shown them. `tests/finds/review` plays those that need a campus.

| lead | cause | fix | test |
|---|---|---|---|
| A restored control host that had gone on lost the pauses of an ended lecture, which a cut-off recorder needs. | Only open lectures' pauses were merged. | So are those of lectures whose end is still listed. | `RecordingPauses.OfAnEndedLecture…` |
| A lone ingest host that was retired for a restart stayed so, while `status` exited 0 and said that none had reported. | A campus of cameras needs none. | `status` names it, and exits 1 while it runs. | `CampusTest.IsNotWellWhileItsOnlyIngestHost…` |
| `doctor` blamed the config and clock of a hall's relay of 0.6.0. | That release [refuses its ticket](v06-operator-04-doctors-pass.md). | It says so. | none |

These were weighed by reading, and left.

| lead | why |
|---|---|
| `lecture add` with no `--stream` books `fleet.stream`. | Every command has that default. |
| An ended lecture that is added again unchanged gives exit 0. | It is printed as `ended`, and a timetable must be readable again. |
| A timetable that is read again undoes changes by command. | A row is a new request, and nothing says which of the two is meant. |
| The second 61 is taken, as the next minute's second 1. | It is the C library's leap second. |
| `GET /hosts` answers while the database fails. | It needs none, and `/readyz` and `status` tell of that. |
| `status` is red for some seconds after a relay's upgrade. | It goes by the last heartbeat, for which `--wait` is. |
| A lecture ends late while control's disk is slow. | An end is stored before it is told. |
| No command takes a trial lecture through the campus. | It would be a feature. `doctor` now tries a port of every kind of host, and a booking with `--input test --record` tries the rest. |
