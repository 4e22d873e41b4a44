# Errors in the config printed a secret

**Found by** an independent test of the operator's tools.

**How it showed.** A signing key on a line of its own was logged as the name of a section. An SRT address given as `listen` was printed with its passphrase, and a secret given as a key file as a path.

**Cause.** Errors quoted whatever they refused.

**Fix.** One rule, `may_be_secret`: text of 32 characters or more, or with `?`, `@` or `=`, is not repeated. It covers names of sections and keys, the parser's own messages, addresses, and the missing part of a path that has no extension.
The file and the line are still named. A secret given as a host is refused, since a relay would have published it.

**Test.** `ConfigTest.NeverQuotesASecretThatIsInTheWrongPlace`.
