# Commands exited 0 when their output was lost

**Found by** an independent test of the operator's tools.

**How it showed.** On a full disk, `secret` and `dump` wrote nothing and exited 0. So did `check`, `sim`, `init` and `--version`.

**Cause.** Only `ticket` looked at its stream.

**Fix.** `run_program` flushes and checks the output after every command, and exits 2. Servers do not write through that stream, so a drained relay still exits 0. `init` also removes a file that it could not finish.

**Test.** `operations.commands`, `test_lost_output_is_an_error`.
