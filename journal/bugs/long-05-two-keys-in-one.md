# Two keys in one pair of quotes ended every link

**Found by** an independent test of a long-running fleet.

**How it showed.** In a rotation the operator typed `["old, new"]`. The reload succeeded, and every link was `forged`.

**Cause.** Any 32 characters were a secret.

**Fix.** A secret that holds two whole keys, parted only by commas, spaces, semicolons or quotes, is refused, so the reload keeps the old keys. Refusing every comma would have shut out old files whose secret is a phrase.

**Test.** `ConfigTest.RefusesTwoKeysInOnePairOfQuotes`.
