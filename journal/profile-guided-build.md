# A profile-guided release build

## Problem

A node's user code is [flat](node-profile.md), so only the compiler can improve all of it at once. The [first profile-guided build](instruction-count.md#time-saved)
was reverted: it trained on a real cluster, no two profiles were equal, and the tests did not run the program that it made.

## Options

User time for each operation, against a build without a profile. The clusters of a row ran at once on the same two cores of a shared machine; every pair is listed.

| Training | User time, % | Verdict |
| --- | --- | --- |
| A real cluster | -7, -11, -11 | It needs etcd and ports during the build, and does not repeat |
| The same with link-time optimization | -15, -9, -13 | A link takes 100 CPU-seconds. Each test program would pay that, or would link other code than `pairkv` |
| A committed profile | Not built | GCC keeps one for each unit of a unity build, and identifies a static function by the checkout's path. A new file would silently invalidate it |
| The [latency model](latency-model.md), which runs the main job in the simulator | -6, -6, -5; -4, -6, -6, -7 | It does not reach the event loop or the sockets |
| **The same, with ten times the default range of hot counts** | -6, -8, -8, -9 | Chosen. GCC's threshold follows the busiest block of the program, and had left code that runs once for each trade below it |

`make build` and `make test` run `scripts/train-profile`. It compiles ten modules with counters in `build/training`, runs two seeded loads, which take 3 s, and
copies the counts beside the objects of `build/release`. The tests link those objects. Two runs gave the same digest. A later `cmake --build` keeps the profile,
and compiles a changed function as if it had none. A clean build takes about 6 CPU-minutes more, which was 58 s on ten cores.

## What failed

| Attempt | Result |
| --- | --- |
| `-fprofile-partial-training` under ccache 4.7 | ccache gives up at an unknown profile option, so only the training build had relative paths. That was the cause of the 196 missing profiles. `--ccache-skip` hides the option |
| `--param=profile-func-internal-id=1`, to be independent of paths | GCC 12 crashes on a thunk |

## Not done

The RESP front end, scripts and TLS are not trained, and `libpairkv.so` is compiled separately. Where a container forbids `setarch -R`, the probes of Abseil's
tables vary with the addresses, and with them some counts.
