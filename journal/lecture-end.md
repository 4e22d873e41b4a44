# How a lecture ends

## The problem

A fleet had a stream, and no lectures. When the physics lecturer stopped and the maths lecturer called, a physics student's open page showed maths as "Live physics". A link that was valid for 5 s still played
after 72 s, on its four-hour pass. And `status` exited 1 for as long as one page stayed open.

## Where the boundary is enforced

| option | verdict |
|---|---|
| Keep the cores running. Spread the end, and have each relay close its connections. | Not built. A relay that has missed the news is still fed, and shows maths to physics. Captions, the transcript and the frame cache would each need a reset of their own. |
| Restart the server's whole object at an end. | Not built. It reopens the input, so a recording would play again from its start. |
| **Each lecture has its own cores, and each datagram names its lecture.** | A relay that has missed the end gets nothing of the next lecture, by construction. It is also what a host with many lectures needs. |

The encoder keeps its source across the change, so the old core first waits for the frame that is being coded.

## Ids

Random ids fail in two ways. Two encoders that end a lecture together would choose two successors. And a relay that is shown an id that it does not know cannot tell "ended" from "I am behind", and
"ended" is final for a page. So an id is a hash of the stream and then a count. The price is that a fleet which loses every disk counts from 1 again.

## Who ends it

A presenter who reconnects and the next presenter look the same: the same passphrase, often the same hall, and an orderly close in both cases. No rule can part them, so there is a command, and an absence of 5 minutes for those who do not use it.
That is longer than a laptop's reboot, and shorter than a change of rooms. It is a judgement and was not measured.

Here is why no rule can. Take a hall with one computer and one OBS profile. In one run the lecturer stops the stream for a break of two minutes, and then starts it again. In another she leaves, and the next lecturer starts it two minutes later.
Every packet, address and time that the fleet sees can be the same in both, up to the pictures, and those may be the same desktop. So the fleet does the same in both. If it goes on, the second run shows the new lecture to the old class.
If it ends the lecture, the first run breaks the promise that a presenter may reconnect. The caller's address is no way out: it is the same for two lecturers at one computer, and differs for one lecturer who moves from Wi-Fi to a cable.
Only something that a person gives can tell the runs apart. That is `lecture end`, a timetable, or the key of each lecture on [a campus](../docs/pool.md#presenting).

The absence must count across restarts, or encoders that are switched off between lectures would join two into one. The leader therefore revises the plan while its source is live, and the plan's age is the absence. Passing on "last live" as an age
that each server takes the maximum of was dropped on paper: each hop adds its delay, so the age creeps.

Three ways to end a live lecture by mistake turned up in the design, and each has a test:

- A leader that is paused for over 5 minutes wakes with an old plan and a queue of old messages. It now needs an answer to a question that it asked in the last 1.5 s.
- An encoder on the small side of a split has had no source for 5 minutes. It must have a quorum, and know that the other has no source.
- A step of the wall clock. Ages go by the monotonic clock, and the wall clock counts only across a restart.

A restarted encoder with a live source makes no frame while the end is in doubt. The first version only raced the answer, and with a dead peer it lost by 9 to 12 frames.
If it cannot get the end confirmed within 2 s, the lecture goes on. The next presenter is then shown to old pages. That needs a split at the very change of lectures, and ending a live lecture is the worse error. [It now waits instead.](bugs/v06-ledger-06-k30-split-ends-a-lecture.md)

## A wrong first guess

At first the next lecture began as soon as its source was live. But an operator naturally ends the lecture while OBS is still sending. The tail of physics would then have begun the maths lecture, used up links that were made for it, and
paged someone when OBS stopped. So a source that outlasts the command is withheld until it comes anew, and `holdfast lecture start` exists for cameras that never do.

## A second wrong guess

At first any page that held an older id was told that its lecture had ended. That was false for a student who came early. If the encoder had been switched off after last week's lecture, the relays still had that lecture's id, and gave it to her. The encoder then started,
ended it, and told her so. A timetable did the same when it opened a booked lecture in place of the awaited one.

Letting a page go on whenever it had shown nothing was not enough, since a laptop can sleep through physics and wake in maths. So a plan says when its stream last had a lecture on. A page or a pass from after that time
has waited for the current one. A page that has had a frame makes no such claim, so no clock can carry a watcher over.

## With no word from control

A relay that could not hear control ended a lecture once its booked time was over and its presenter was gone. With a clock that was ahead, or a lecture that had been made longer, a dropout of 3 s thus ended it for good.

| option | verdict |
|---|---|
| Count the time from control's last word by the monotonic clock. | It cures the clock, and not the longer lecture. |
| Wait for an absence of 5 minutes. | It makes the wrong answer rare, with one more timer. |
| **End it only if the source itself has ended.** | Chosen. The price is that a class whose presenter hangs up while control is down is told only that the source is disconnected, and its open pages keep their seats. |

The lab's sources end with their lectures, so its scenarios do not show that price. [The relays now end such a lecture together.](bugs/v06-k15-no-end-without-control.md)

## Timed links

The manual called a link with `--from` and `--valid` one for a single lecture. Two rules to make that true were weighed: it dies with a lecture that began after its start, or with one that ends after its middle. The first kills it at a sound check and
misses a presenter who is early. The second misses a lecture that ends early. So such a link stays a window in time, its pass and its page end with the lecture, and `--lecture` makes a link for one.

## The page's files

The page, its Worker and its WebAssembly were fetched by fixed names, from any relay, so a fleet in mid-upgrade could mix two releases. They now lie under one hash of them all. One hash for each file would need each script rewritten with the names of the next,
and would save a download only when a release leaves a file unchanged. A relay answers 410 for another hash, and the page then reloads once.

## No more guesses

To let a new call begin the next lecture, encoders had to tell it from the last presenter's calling again. They went by its address, by whether its stamps carried on, by probes of its port, and by each other's word. That gave eight known issues and two untested ones. Four showed the last presenter to the next class, and most of the rest left the next one dark.

| option | verdict |
|---|---|
| Make such a fleet a campus of one stream, and delete the rest. | Not built. Every fleet would need a migration and a control service, and most tests of real processes stand on one with none. |
| A key for each lecture. | Not built. With no timetable, ids count the lectures that were held, so one sound check would spoil all keys that were handed out. |
| End a lecture after a gap of seconds. | It still joins two presenters who follow each other at once, and ends a lecture at each reboot. |
| **After `lecture end`, show nobody until an order or the timeout.** | Chosen. It took about 200 lines out. While a source is held back, any encoder renews the plan, so the timeout counts across restarts as a lecture's does. |

At first the order took whatever call was up. A browser test then showed the last presenter to the next class: their sender had been killed a moment before, and its call still seemed live. So the order takes only a later call, unless it says otherwise.

The price is one more command. And a fleet with no control still cannot part two classes by itself, if nobody ends the first and the second follows within the timeout. So it is now for one course, and `init` writes a campus unless it is told otherwise.

A presenter's place is kept through a break again, since a lecture's end now voids the places. They still go by address, but only to choose among callers with one key.

## A shorter break

Five minutes is long enough for a change of classes, so the default showed the next presenter to the last class. [No rule can part the two](#who-ends-it). Only the window can shrink.

| option | verdict |
|---|---|
| Hold every new call until an order. | Not built. It closes the leak, and a presenter whose Wi-Fi blinks is dark until an operator comes. |
| End the lecture when its sender says goodbye. | Not built. A closed lid says none, and a restart of OBS says one. |
| A timeout of 30 s for any absence. | Not built. A power cut would end the lecture, and a standby that was cut off for 30 s would show nothing when it is needed. |
| **30 s for a break that the leader sees whole, while it speaks for the fleet.** | Chosen. Any other absence keeps its 5 minutes, and a stated `ends_after_s` holds for both. |

The price is that a laptop's reboot ends the lecture. Students with a course's link press a button, and the recording has two parts.
A next presenter is still shown to the last class within those 30 s, within 5 minutes if the encoders were off, or if the source never stops.
