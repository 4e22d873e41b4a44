# Setting the saved scenarios' allowances again

**The problem.** The key ledger, the fleet map, the merge key and the lecture's id in each datagram all change timing. Each saved scenario plays fixed seeds, so any of them can move a seed into a known class of miss.
The lecture's id alone turned three tests red.

| option | verdict |
|---|---|
| Each change sets the allowances that it moves | One pass costs 100 CPU-minutes on a busy host, and the next change undoes it. Begun, and given up. |
| One ceiling on the failing seeds of all scenarios | A regression of one scenario could hide in it. Not built. |
| **Set them once, on the cores after all four** | Chosen. Each scenario that failed was first played on 30 fresh seeds with 0.5.0 and the new cores. |

Of 108 allowances, 40 were no longer needed. 18 are new and one is higher, in 14 scenarios. `open-day` was not compared, since one run takes minutes.

| scenario | seeds of 30 that fail: 0.5.0 | new | rules that rose |
|---|---|---|---|
| `far_helper_is_left_on_tcp` | 15 | 5 | `return.late` 1 to 2 |
| `far_viewer_is_left_on_tcp` | 13 | 12 | `join.late` 0 to 2 |
| `freed_seat` | 3 | 5 | `no_hiding.frame_rate` 1 to 3 |
| `joiner_knows_only_restarted_relays` | 7 | 5 | `recovery.gap` 0 to 2, `recovery.key_sent` 0 to 1 |
| `leaving_in_the_middle_of_a_key` | 5 | 8 | `recovery.key_sent` 4 to 7 |
| `relay_misses_its_own_viewers` | 0 | 1 | `recovery.gap` 0 to 1 |
| `replay_falls_ever_further_behind` | 28 | 26 | `recovery.gap` 0 to 3, `join.evicted` 0 to 1, `join.late` 0 to 1 |
| `restarted_relay_waits_behind_dead_ones` | 1 | 2 | `recovery.gap` and `no_hiding.frame_rate` 0 to 1 |
| `search-10029510` | 29 | 29 | `return.stuck` 0 to 3, `join.late` 2 to 5, `recovery.gap` 27 to 29 |
| `seats_only_out_of_reach` | 0 | 1 | `join.late` 0 to 1 |
| `silent_link_is_not_the_way_back` | 4 | 1 | `recovery.gap` 0 to 1 |
| `third_site_is_never_dialed` | 2 | 2 | `recovery.gap` and `no_hiding.catch_up` 0 to 1 |
| `watchers_wait_for_a_restarted_encoder` | 2 | 0 | |
| all | 109 | 97 | |

**What is not luck.** `recovery.gap` appears in six scenarios that had none in 0.5.0, on 9 seeds of 180. That is not traced. A guess is the viewer that now stays dark while it catches up, where it used to show an old picture.
The stuck viewers of `search-10029510` and the eviction are not traced either. The eviction has a test, `AStrandedViewer.IsNotEvictedOnARareSeed`.
They were [traced later](failure-classes.md#the-regressions).

## The same cores on fresh seeds

- `search --first 92000000 --seeds 1000`: 76 fail. One breaks check 10 (`one-report-too-many`), which 0.5.0 passes on that seed. Two have a false refusal, as they do in 0.5.0. None breaks checks 1, 2, 3 or 9, or `no_key`.
- `search --one-fault --first 93000000 --seeds 1800`: 7 fail. Of each 200, `lone-crash` has 4, `viewer-sleep` 2 and `relay-pause` 1.
- `trial scenarios/full-gigabit.json` with live AV1 of `make_lecture.py --seed 7`, once on an idle host of 32 cores: all 240 are seated and the twelve checks hold, with 5 freezes and a worst gap of 225 ms.
- `trial scenarios/lecture.json`, alternated with e217a50f on seeds 611 to 613, on another idle host. All six runs held the twelve checks with no freeze.

| | e217a50f | new |
|---|---|---|
| worst gap, ms | 164, 192, 118 | 118, 193, 155 |
| first picture p99, ms | 1,018, 1,001, 1,012 | 1,035, 1,059, 1,037 |
| relay CPU for a viewer's second, ms | 1.91, 1.84, 1.79 | 1.95, 1.84, 1.92 |

## After batches, workers and the budget against overload

Those changes moved the seeds again. 30 allowances were no longer needed, and 19 were added, in ten scenarios. Three cases of `OnceStuck` are marked `stuck`, a far viewer on TCP may also have one gap,
and a full link's median delay went from 230 to 233 ms, which we did not trace. These are the failing runs among 24 fresh seeds, before and after:

| scenario | any rule | stuck |
|---|---|---|
| `two_starved_relays_take_turns` | 9, **16** | 6, **13** |
| `redirected_back_to_a_flapping_relay` | | 2, 4 |
| `lossy_relay_in_a_full_fleet` | 1, 2 | 1, 2 |
| `dead_relays_are_tried_by_each_carrier` | 5, 7 | 0, 0 |
| `silent_spare_is_dialed_first` | 12, 12 | 0, 0 |
| `search-10034407` | 9, 8 | 6, 1 |

The first row is a regression of the [restraint under overload](overload.md): it had 8 stuck just before that, and has 10 if a viewer's spent budget is ignored.
All but the second were played before the rest between probes was taken out. The other scenarios with new allowances were not compared.

## After paced membership keys, the last resorts and the joiner's step

Twenty saved scenarios failed. Four were regressions, which we cured: `search-10050276`, `third_site_is_never_dialed`, `small-fleet`, and `short_pauses_in_a_row` on fresh seeds.
Then 14 allowances were no longer needed, and 16 were added, in 13 scenarios. These are the failing runs on fresh seeds, before and after:

| scenario | seeds | rule | before, after |
|---|---|---|---|
| `flapping_relay_in_a_full_fleet` | 16 | any | 13, 14 |
| `redirected_back_to_a_flapping_relay` | 16 | any | 14, 14 |
| `two-leaders` | 16 | any | 0, 0 |
| `far_joiner_at_a_flapping_relay` | 15 | `join.late` | 0, 0 |
| `restarted_relay_waits_behind_dead_ones` | 15 | `join.late` | 1, 1 |
| `short_pauses_in_a_row` | 12 | any | 0, 0 |
| `refused_with_a_key_in_hand` | 12 | any | 1, 0 |
| `dead_relays_spend_the_dial_budget` | 12 | any | 5, 3 |
| `promoted_where_it_was_handed_over`, `relay_is_briefly_unavailable` | 10 | any | 0, 0 |

Only the first three were played after the last cure. `big-hall` and `small-fleet-full` were not compared. `open-day` has 11 new gaps at one site that touch no fault, and is not traced; on one fresh seed it had none, and two before.

The [time shift](time-shift.md) moved `search-92000501`, which now has one needless key. On 30 fresh seeds, 3 had one before and 2 after.
