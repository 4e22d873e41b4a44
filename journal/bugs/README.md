# Bugs

One file for each bug: who found it, how it showed, what caused it, how it was fixed and which test shows it. A file's name begins with the bug's id.
`k` and a number is a bug that was known in version 0.4.0. One that begins with `v06` was known in version 0.6.0, or found in it. Any other id names the independent test that found it.
