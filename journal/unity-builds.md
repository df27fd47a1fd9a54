# Unity builds

A full build took 65 CPU-minutes, and a change to a common header repeated most of it. For three typical files, parsing
was about 80% of the compile time: `-fsyntax-only` took 5.0-7.8 s of 6.1-10.0 s, and `-O0` saved at most a fifth.

| Option | Result |
| --- | --- |
| A precompiled header of the standard library, Abseil, fmt and spdlog | 4-5 s for a file instead of about 8, in one try on a busy machine |
| **Ten files in one unit** | Chosen: 26 CPU-minutes |
| A whole directory in one unit | Not timed. Every edit would compile the directory on one core |

The price is that names in anonymous namespaces must be unique in a directory; about 20 were renamed. clang-tidy needs a
command for each file, so it has a preset without unity. The effect on the program's speed was not measured by itself.
