# A hall's recorder served an expired certificate unnoticed

**Found by** an independent test of the operator's tools.

**How it showed.** No recording played, while `status` exited 0 and no alert was up.

**Cause.** A recorder told its certificate's times only to control, which a hall lacks.

**Fix.** They are in its metrics, which `status` and `HoldfastRecorderCertificateExpiring` read.

**Test.** `operations.alert_rules`. Only the find's script shows the line in `status`.
