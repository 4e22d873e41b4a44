# Every host could learn a camera's password and a presenter's key

**Found by** a review of the manual.

**Cause.** All hosts but control's had one file and one bulletin. So a relay, which is the host that strangers reach, kept every `input` on its disk, and its `fleet.secret` gave every presenter's key.

**A wrong guess.** This was first called impossible to fix, since whoever has a relay's file could start an agent with it. That holds only while an agent needs no more than a relay does.

**Fix.** `control.input_secret` is in the files of pool, ingest and control hosts alone, and `init` writes a third file without it.

- Control seals the inputs as it signs a bulletin, with AES-SIV, so that all control hosts sign the same bytes. It opens them again in one that is handed back.
- Presenters' keys follow from both secrets. So a new `fleet.secret` still changes them, and a campus with no input secret keeps the keys that it had.
- Control refuses the reports of an agent or an ingest host that does not prove it. A wrong file then gets no lecture, and its log says why.

`hosts.toml` has the secret, so the steps of 0.6.0's manual still give a campus that works.

**Test.** `test_a_relays_host_has_no_cameras_password_and_no_presenters_key` in `operations.campus_status`, and `operations.manual`.

**Cost.** One more file. A campus of 0.6.0 stays as it was until its operator adds the key, since nothing in its files tells a pool host from a relay's.
0.6.0 refuses the key as unknown, so a campus that goes back must take it out, and its presenters' keys change. The manual lacked that step until the script of steward/07 failed on it. It also told an upgraded campus to put the key "in every file that has it", which none did.
`tests/finds/steward/there-and-back.py` follows the changelog with the real 0.6.0: an upgrade under a lecture with no change of a file, the new key, and the way back. A camera's lecture and a presenter's played after each step, also with a lecture open throughout, and the way back restored the old presenters' keys.
The keys must differ, since those of 0.6.0 follow from what every relay has. The refusal stays open as `new-key-on-going-back`, in `ConfigTest.TheStarterFileOfACampusHasNoKeyThatVersion060Refuses`.

**What a relay's host can still do.** It reads the streams, takes captions, speaks for a server, and serves the presenter's page. So it must still be one that you trust.

**Second fix,** for a campus with the files of 0.6.0. Control derives a secret from `control.token`, and tells it to pool and ingest hosts with the answer to each report. They keep it on disk. The bulletin says from when it counts, which is once no such host of an older release is in service.
Inputs are sealed from then on. Presenters' keys change only for lectures that start after all that were booked, since a term's keys may be in halls' encoders. `operations.lent_secret` and `operations.open_holes` test it.

Refusing to start without the key was the other option. It is simpler and stronger, but stops a campus in the middle of an upgrade, and changes every key. What the fix cannot do is tell a pool host from an intruder on a relay who claims to be one, since both have the same file.
