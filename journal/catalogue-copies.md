# Copies of an SQLite catalogue

**Problem.** The default campus had one control host and one file. Hosts' bulletins brought back only open lectures, ends and revocations, so one dead disk lost the term's bookings, every order and all attendance.

**Wanted.** Nothing confirmed is lost with one machine. No other host can read a name. What expires leaves the copies. A control host that starts empty must not overwrite the only copy.

| option | why not |
|---|---|
| A periodic `VACUUM INTO`, sent to other hosts | It loses what was confirmed since. Three years are 1.9 GB, so it cannot be frequent. |
| Shipping the pages of SQLite's log | A copy is good only as a whole, and only in place of the catalogue. An empty control host has confirmed new things before anyone restores it, and those would be lost. |
| SQLite's changesets | An update carries only its changed columns, so one missing record spoils later ones. |
| Requiring PostgreSQL | It is no default, and needs a standby of its own. |
| **Whole rows that tell their own age** | Chosen. |

These were reasoned, and only the last was built.

**Design.** Every copied row merges by a rule that ignores order and repeats: the later change and order of a booking, the later link of a course, the higher stamp of a revocation, the later end of a stay. So a base needs no snapshot, a restore is a merge into a running catalogue, and an old backup heals like an empty one.

- SQLite's update hook names the rows of each commit. They are sealed and appended to a log beside the catalogue. A base has all rows, read after that log began.
- A keeper only mirrors those files. It links no SQLite, and has no key.
- The catalogue notes, in the same transaction, how much of each file it covers. Whatever a host has beyond that is taken back before it may be deleted.
- Deletions are not logged. A part is made anew after an expiry, at most at 20 kB of its size a second, and daily.
- The timetable and the students are two parts, so that bookings are back in seconds while years of attendance follow.

**A wrong guess.** With SQLite's log I first left checkpoints to SQLite. An existing test copied the file of a killed control host and put it back, as 0.7.0's manual allows, and the crash's log was then replayed into the backup. Each commit is now checkpointed unless a reader is in the way, and a log beside a file that has none is dropped.

**Measured,** once, on a busy machine, with 210,000 bookings and 12 million stays in 1.9 GB. A copy is 1.0 GB. A new control host had the timetable after 11 s and all attendance after 196 s, and confirmed bookings meanwhile in under 1 s.

**Found by others.** A change that fell just before a new log was confirmed by that empty log. And a new control host whose keepers were both down answered as if nothing were booked, so the bulletin now names the hosts that have a copy. It forgets that it began empty if it restarts meanwhile.

**A repeat after a restart.** A post that was stored just before control crashed is in no log of the next process, and its repeat wrote nothing. So it was confirmed once a keeper had the timetable, while the students' base could be minutes away. This was found by reading. A repeated post, and the topic of any vote, now write their rows again.

**Costs.** Each start of control makes both parts anew. The seal's key is control's signing key, so its config file must be kept.

**Next.** Keep the students' base over a restart. Compress it. Give PostgreSQL without a standby the same copies.

## Machines of one name

Control waits for a keeper only if the campus has another machine, and it told machines by their names. With relays on clones of its own, whose disks took no copy, it confirmed three questions of three, and lost all with its disk.

| what could tell a namesake | why it is not enough |
|---|---|
| nothing: always wait for a keeper | Both keepers could still be on control's machine, and a campus on one host would refuse changes while its other servers restart. |
| `/etc/machine-id` | Clones often share it, and containers lack it. |
| the sender's address | Behind NAT or a proxy a host of control's own machine would seem another's, and its copy would be enough. |
| the boot id | Clones of a running machine share it, and so do most containers of one kernel. |
| the address that the host says it calls from | Containers on two machines often have the same. |
| **the last two** | Chosen. A namesake is another machine if either differs. |

Only control's own name is so divided. Two keepers with another name in common count as one machine, which costs no safety. Containers of one kernel with networks of their own count as machines, as they already did when their names differed.
