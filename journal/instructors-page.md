# The instructor's page

Tried as a university would, 0.7.0 needed the operator to extend a lecture, go off the record or hide a slip. The operator's API did all that, behind a token that opens every course.
The options below were weighed, and only the chosen ones were built.

## What opens it

| option | verdict |
|---|---|
| The claim `teaches`, which an instructor's ticket had already. | No. That ticket is in the link "Watch as a student", which an instructor may well have passed on. Relays also copy the claim into passes, which any host can sign. |
| The presenter's key. | No. It is for one lecture, and is given to guests. |
| A session with a cookie. | No. Control would have to store it, and the page could not turn to another relay. |
| **A ticket for the stream `instructor of STREAM`, signed by control.** | Chosen. No such stream can exist, so no release seats it. It expires, is revoked and follows a change of keys as any link does. |

A launch's key lasts 12 hours, since the platform is not asked again. The presenter's links that it gives do not expire, so it gives only the next two.

## How it reaches control

The page posts each call to a relay, which passes it on unread, as it does a sign-in. The key is in the body, so no proxy logs it and no browser asks before it posts to another relay.
Control's gate checks the key, and hands the operator's own route a request. `route_for_instructor` is the whole list of what it may hand on. A lecture's id holds its stream's hash, and the catalogue refuses two streams with one hash, so the check needs no database.

- A cut can take 25 s. A relay first greets control with the usual 3 s, so that the long wait is not spent on a dead host.
- The page repeats an order under one name until it is stored or refused. Control drops it after 20 s, which is before the relay gives up. Hiding and cutting have no such name, since recorders store them.
- Routes that describe a booking name hosts, and an encoder's fault may quote its input. The page gets only their status.
- An instructor's recorder pass is for the stream `preview of STREAM`, and plays what is hidden. So a slip can be hidden at once and found afterwards.

The browser tests found two bugs. A download was tried at one relay only, and failed just after that had died. And an order waited for its dialog's `close` event, which did not come once the tab was out of sight.

## The download

| option | verdict |
|---|---|
| `holdfast export` on a recorder. | No. It took 52 s of all cores for 5 minutes, beside live recordings, and would leave a file that a later cut must find. |
| The copy's segments end to end. | No. A break that is cut would stay in as a still picture, and some players cannot seek in such a file. |
| **The page joins the segments into an ordinary MP4.** | Chosen. It gets only what a player could, within the recorder's budget, and codes nothing. |

Only whole segments are left out, so up to 3 s of still picture stay on each side of a cut. Each size of the picture has its own sample description. FFmpeg reads that, and QuickTime and Windows' player have not been tried.

On two cores of a busy machine, from a plain server on loopback, 90 minutes in 1,800 segments and 547 MB took 16 s in Chromium and in Firefox. Both then sought in the file. The list of a course with 1,000 lectures took 53 to 103 ms through a relay, and that of one lecture 14 to 62 ms.

## The student's panel

It stands beside the picture, or under it on an upright phone, because a poll is usually about the slide. A ninth button made those of a 360-pixel bar 39 pixels wide, which a test refused, so there it is beside the lecture's name.
An answer is final, so it takes a choice and then a press. Rows keep their places while the pointer is on a button, since an upvote is final too.
