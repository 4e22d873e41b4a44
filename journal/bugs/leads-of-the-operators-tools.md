# Leads of the operator's tools

An independent test followed these leads. A model ran it, on real processes.

| lead | result |
|---|---|
| A slow DNS lookup delays a shutdown | It did, by about 1 s at most. |
| An expired pass, and "Link in use" | Both behave as documented. |
| K23's trial exits 2 | It needs 21,856 open files under a limit of 20,000, which probably explains it. [K23](k23-two-runs-that-were-never-traced.md) has the rest. |
| The units under systemd | Real systemd was not tried. `systemd-analyze verify` passes. |
