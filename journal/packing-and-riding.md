# Packed messages, and sound that rides

A real lecture cost a relay as much as the synthetic one, at a fifth of the bytes. The kernel takes packets as one batch only if all but the last have one size, and sound is larger than a still frame.
Sound also kept 120 ms in hand for a change of relay, so it could seldom wait for the next batch of pictures.

## What was built

- **Packing** (`quic/packer.cpp`). Small messages to one viewer share packets, in order. Two that make up for each other's loss never do: the pieces of one frame, or two of any other type.
  Nothing is padded, and the packed plan is taken only if it crosses the kernel no more often. So no link gets more bytes or packets than before. It needs no word with the page, since QUIC allows several datagrams in a packet.
- **Riding** (`repair/sound_sender.cpp`). On a link that gets batches, has no queue and loses under 3%, sound keeps 80 ms in hand. The figures below are of a first version with 50 ms.
  [A longer wait and a border of 100 seats](relay-fixed-costs.md#sound-that-rides) came later.

`sim` does not model packing. There a piece and its sound are lost apart, and really they are lost together.

## What each gains

These ran side by side, as `bench/relay/viewer_cost.py --slides --seconds 35 --scale 0.4`, with no profile, on five vCPUs at a load of about 80. Sends are those of the relay and its viewers together, of which the viewers have about 45.

| | sends for a viewer-second | relay's CPU over 20 steady s | bytes |
|---|---|---|---|
| neither | 97, 96 | 1 | 2.29, 2.28 |
| packing | 92 | 0.95 | 2.26 |
| and riding | 80, 80 | **0.89, 0.90** | 2.26, 2.27 |
| the same with 15 ms in hand | 81 | 0.94 | 2.27 |

The price is from `sim` with sound, on seeds 31 to 33.

| without riding; with it | holes in sound a minute | freezes |
|---|---|---|
| `relay-faults` | 0.019, 0.017, 0.038; 0.021, 0.025, 0.023 | none |
| `shared-lecture` | 0.25, 0.16, 0.25; 0.20, 0.20, 0.27 | 0, 2, 1; 0, 0, 1 |
| `thin-links` | 0.17, 0.16, 0.14; 0.17, 0.17, 0.14 | 103, 112, 96; 128, 112, 103 |
| the same, the mean of seeds 34 to 45 | 0.152; 0.150 | 106; 107 |

## Not built

- Padding the pieces up to the sound would save as many batches, and `sim` would see it. By reckoning it adds a fifth to a still screen's bytes.
- Resting between batches. All visits for sound are now 4.4% of the thread, and plans for leaves less.
- Three frames in a batch. An experiment on 0.7.0 gained 5% by it, but `shared-lecture.json` then froze, and sound had several times the holes.

## What is next

Riding comes first. The aim of 0.60 is missed even with it. With 800 viewers the kernel has half of the thread, and no function of ours has over 3.5%. A viewer sends more packets than it is sent batches, so its answers come next.
A relay of 75 viewers wakes 300 times a second, and sleeping takes a tenth of its time. Its fixed costs have not been touched.
