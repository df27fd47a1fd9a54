# Layers in the build

Every target saw every header, so `replication` used two modules that it did not declare. The server also
linked the load generator and the fault injectors.

| Option for the includes | Verdict |
| --- | --- |
| An include directory of symbolic links for each module | The compiler enforces it, but errors and debug information name the links, and it cannot allow only the interfaces of `runtime` |
| **A script for each module that compares its includes with its link dependencies** | Names the file and the missing dependency, and uses the existing declarations |

Only the second was built. It does not see system headers, so a direct system call in protocol code is
still left to review and to the simulator's determinism check.

`pairkv bench` now executes `pairkv-tools`, and passes its own path, because the tools start nodes from
it. The server's code shrank from 4.37 to 3.55 MB. Whoever copies the program by hand now copies two files
for the tools.

The shared client library linked the static one only to inherit its dependencies, and so compiled
everything twice. It now takes the sources and libraries from the same dependency list as the check. A
project that fetches the source builds nothing else.
