# A call in an encoder's first 1.5 s lost all before its next key

**Found by** a second reader, who saw that `operations.ways_in` slept to avoid it. We had caused it with [the order of presenters](v06-connectors-02-order-of-calls.md).

**Cause.** A new encoder refused new calls for 1.5 s, and a copier kept a call's opening for only 0.5 s.

**Fix.** The encoder takes the call and leaves it unread. It does not wait at all once a relay has confirmed that the lecture has had no presenter. A copier keeps the opening for up to 4 s, until an encoder first answers, which also serves a call that starts its own encoders.
An opening that has waited over 0.6 s is decoded and not shown, since this encoder would otherwise play behind the other.

**Tests.** `ingest.AnEncoder.TakesNoNewcomerUntilItsPresenterHasHadTimeToFindIt`, `ingest.ACopy.KeepsACallsOpeningForAnEncoderThatIsStarting`, `input.ACopysOpening.*`, and `operations.ways_in` with no sleep.

**Cost.** When both encoders restart in mid-lecture, a newcomer's first 1.5 s are still not shown. An encoder of 0.6.0 plays a long opening late, until its delay falls some seconds on.
