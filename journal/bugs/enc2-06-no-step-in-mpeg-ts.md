# enc2/06: a standby kept no step in MPEG-TS, or in a file that was still growing

**Found by** an independent test of the standby's fixes.

**How it showed.** A restarted standby was ready, and its takeover took the class from second 15 back to second 3.

**Cause.** A recording was known by its length and size. MPEG-TS states no length, and a growing file's size differs at each start.

**Fix.** A file has a second mark, a CRC of its first 64 KiB, and either mark is enough. MPEG-TS has no header, so its mark is of 1 MiB. A download of it is known by its size.

**Tests.** `tests/media/input/recording_marks_test.cpp`, and `test_the_end_of_a_recording_in_mpeg_ts_ends_the_lecture` in `tests/operations/standby_input_test.py`.

**Cost.** The leader's status has one more number. Two different files that begin with the very same bytes count as one, so both encoders must be stopped between them.
A file that is opened before it has that many bytes, or a file of MPEG-TS beside a download of it, is still not matched.
