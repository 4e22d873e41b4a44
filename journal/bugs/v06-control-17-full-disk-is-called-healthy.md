# Control's full disk was called healthy

**Found by** an independent test of the control service.

**How it showed.** Every change failed, while `/readyz` and `status` were green.

**Cause.** On SQLite, steering wrote nothing while no lecture was due.

**Fix.** A lone control host raises the helm too, every 3 s.

**Tests.** The database that takes no writes in `operations.kept_changes`.

**Cost.** One small synced write every 3 s.
