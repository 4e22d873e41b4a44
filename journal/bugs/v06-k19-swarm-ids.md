# A swarm recorded a booked lecture under another id

**Found by** the campus's own check under faults.

**How it showed.** `holdfast check` refused the records of a load test on a campus.

**Cause.** The swarm derived each id from the stream's name, as a campus made from a scenario does.

**Fix.** It asks the first relay's `/join` for each lecture's id as it starts. So the lectures must be open by then, and beyond loopback that relay needs a certificate.

**Tests.** `operations.campus_swarm`, which was expected to fail.
