# The last break of the protocols

## The problem

Releases 0.3, 0.4 and 0.5 each changed a protocol, and their servers refuse each other. The cause was mechanical: a reader refused a message with one byte too many, and
the versions had to be equal. So one new field meant stopping the whole fleet. That is bearable with one lecture, and not once a campus shares the fleet.

## Options

These were weighed on paper. Only the last was built.

| option | bytes | why not |
|---|---|---|
| Protobuf or CBOR for every field | A tag on each field. A Feedback has 21, and a viewer sends one at least every 75 ms. | The fullest Report, with 16 frames and 15 counts, would pass the 256 bytes of check 10. |
| Ignore trailing bytes, and only ever append | none | Two branches that each append a field collide. A nested part such as `state` sits in the middle of two messages, and could never grow. |
| A length before each nested part | 1 or 2 for each part, always | It costs every message for the sake of a change that may never come. |
| **Plain fields, then tagged ones** | none while a field is zero, and else 2 more than its value | |

## How it is built

One `fields` function still describes a message. It is walked twice: first by a reader or writer for which `tagged` does nothing, and then by one for which nothing else does
anything. So `io.tagged(TAG, self.field)` may stand in a nested part, and its bytes still go to the message's end. It cannot stand in a list's item, since each item would need its own tag; writing one aborts.

A value that is past its limit reads as zero and does not spoil the message. Otherwise a new member of an enum would be a break.

The range of versions is itself a tagged field, the number of older versions on offer. It is zero today, so Hello and Attach have the same bytes as before but for the number. A page of 0.5.0 is still
refused by its second byte alone, with the four bytes that it knows.

WaitAck used to end in padding. Tag 0 now means that the rest is padding, which is the same bytes.

## What it costs

No viewer's message grew by a byte. Between servers each datagram gained 8 bytes for [its lecture's id](lecture-end.md), which is 0.7% of a full piece and leaves 3 bytes of a 1,280-byte path.
They are put on outside the cores, so at first the sizes that check 10 judges left them out. They are on the wire, and now count toward its 256 bytes.

## What was not deleted

A review proposed dropping an event's `version` and the reading of records of format 1. The records of 0.3.0 hold up to three versions of a capture, and stored records must open whole, so both stay.
The fleet socket no longer passes on a request that is sealed for no receiver, which only servers from before the seal had ids sent.
