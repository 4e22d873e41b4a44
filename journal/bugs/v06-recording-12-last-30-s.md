# A recorder that returned could not play its last 30 s, and lost sound

An independent test of the recorders found the first. The project knew of the second.

**How it showed.** An absence of 40 s cost 39 s.

**Cause.** The frames that it was given descended from one that it never got. Relays kept 0.6 s of sound.

**Fix.** A relay that has had a recorder keeps 30 s of sound. While it has none left, it keeps the spine from where that one went, asks for a checkpoint every 30 s, and then keeps from the last but one. Keeping all of an absence would have had no bound. The checkpoints also go on during a pause. That sound is sent once by each relay, with no repair.

**Tests.** `Tapped.CanPlayTheLast30SecondsOfAnyAbsence` and `TappedWithSound.LosesNoSoundInARestart`.
