# Keeping a crowd calm

## The collapse

`scenarios/cases/collapse.json` repeats it.
