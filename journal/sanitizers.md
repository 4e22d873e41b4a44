# A bad free that was not the compiler's

The first run of the whole suite under ASan failed in every test that starts a swarm, with a free of a stack address in
the destructor of a plain struct. The code was plainly right, and the release build passed the same tests.

The first guess was a bug in Clang 19. Rewriting the statement only moved the crash, and a small copy of the function ran
clean under five sets of compiler options. Then GCC with ASan failed in the same place, which ruled the compiler out.

The swarm and the fleet each had a class `holdfast::Directory` with a nested `Entry`. The linker keeps one copy of each
inline function, so one class's code ran on the other's memory. A search found three more pairs in the program
(`Audience`, `Link` and `Field`), and two in tests.

| guard | verdict |
|---|---|
| a namespace for each library | the real cure, but it touches every file |
| GCC's `-Wodr` | needs link-time optimisation, so one more full build |
| `tools/unique_types.py` | reads the sources in under a second; sees types, but not inline functions. **Chosen.** |
