# K21: the relay that copies the source has no spare

**Found by** measuring the source's paths.

**How it shows.** These are single runs on loopback, with FFmpeg calling again as soon as it fails and the relay started again at once.

| the relay is | the sender notices after | the source is live again after |
|---|---|---|
| stopped, and drains | 0.02 s | 0.23 s |
| killed | 5.2 s | 6.0 s |

OBS adds its own wait before it calls again.

**What is cured.** The loss of that relay together with the leader no longer lets a standby with no source keep the viewers ([encoders/08](encoders-08-split-with-no-source.md)). The manual no longer calls that relay's restart safe at any time.

**Why a dead host cannot be cured.** OBS sends each packet once, to one address. While the host at that address is dead, no server has the picture, and only the sender can call another. It does so after its own SRT library's 5 s of silence, which a dead host cannot shorten.
The same 5 s are why a leader's death costs 7 s where the sender calls the encoders directly.

**Not done: a relay that restarts.** It [could end the old call at once](../conflicts.md#the-relay-that-copies-the-source), which would save about 4 s of the 6.
That takes the caller's address and socket id from a file that outlives the process, and a packet made by hand. A relay keeps no such file, and libsrt's interface gives neither that id nor a way to send the packet.

**Test.** `test_the_lecture_outlasts_the_relay_that_copies_it` in `tests/operations/standby_input_test.py`, marked `source-relay-has-no-spare`.

**Closed.** A sender's second output may now call another relay as its [backup](../presenters-page.md#where-two-paths-meet), and a relay that restarts ends its old call as an ingest host does.
The marked test had one output and a relay that stayed dead, which no system can pass. It now has a backup, and asks that the source is live at every look. A second test restarts the relay.
The case of one output is listed again, with `test_so_does_one_whose_sender_has_one_output`, since a class still loses its picture.
