# The Lua sandbox

A script runs on the event loop of its home, once for every trade. It must cost microseconds, leave nothing for the next script, and
never stall or end the process. Scripts written for Redis must run unchanged. [script-protocol](script-protocol.md) has the commit.

Times without a source are from `tests/microbenchmarks/script_benchmark.cc` or small programs like it, with warm caches, on one core of a shared machine.

## Which Lua

| Option | Result |
| --- | --- |
| Lua 5.4 with shims, as in Dragonfly | Not built. It prints `3.0` for `6 / 2`, which a script then stores. No shim reaches the `..` operator |
| LuaJIT | Not built. Compiled code calls no count hook |
| **Debian's Lua 5.1.5**, with its cjson and bitop | The exact dialect. It has no read-only tables, and lacks recent security fixes; see below |

Debian has no cmsgpack and no struct, so those are written here. The three libraries are linked statically, so a fix in Debian needs a rebuild.

## Isolation: copy the heap

| Option | An empty script | Problem |
| --- | --- | --- |
| A new state for each call | 19.7 us | Too slow, and that is before compiling a real body |
| One shared state with protected tables | Not built | Stock Lua needs proxies for every library, the string metatable and cjson's settings. Redis patches the interpreter and still had CVE-2025-46818. Collection pauses fall on other scripts |
| **One block of memory, copied from an image** | 0.9 us | The image is only valid at one address |

Lua allocates from a bump pointer in one 8 MiB block. After compiling, the used part is saved, and each call copies it back. That one
decision removed four mechanisms:

- No table needs protection. A script may overwrite `string.len`, and the next one does not see it.
- No garbage is collected. The limit is on the sum of all allocations, which also bounds the time of copying.
- A limit needs no error that `pcall`, `xpcall` and coroutines must pass on. It calls `longjmp` to the engine, even from the allocator, and the heap is dropped.
- Nothing is closed or freed.

The price is a rule: no local variable with a destructor in a frame that Lua can leave. Lua's own errors impose that anyway.
A loop that builds a long string by `..` also reaches the memory limit sooner than it would with a collector.
ASan sees the block as one allocation, so it cannot find an overflow inside it.

## Time

A count hook alone bounds little. `('a'):rep(200):find('.-.-.-.-x')` is a few instructions, and took 14 s in stock Lua.

| Work that the hook does not see | Bound |
| --- | --- |
| Patterns | Our own matcher, which charges each byte and limits its recursion |
| `table.insert` at -2^31, `table.remove` on a sparse table, `sort` with long strings, `string.rep` | A wrapper charges first |
| The parser, which is quadratic in a chain of `and` | Its input comes in parts of 128 bytes, each charged |
| cjson, which has its own `malloc`, and is exponential on a table that repeats | `objcopy` redirects five symbols of Debian's archive to metered functions |
| One instruction on a long string: `s + 0`, `s < t`, `s .. 'x'` | The thread's CPU time, checked through a hook every 16 instructions |

For cjson, the alternatives were a walk over each table before encoding it, which cannot interrupt a decode, or a JSON library of our own.
Replacing its two number conversions as well took a 600-byte record from 16.0 us, for decoding and encoding alone, to 12.5 us for the whole trade.

| Script | Time | Steps |
| --- | --- | --- |
| Empty | 1.8 us | 34 |
| Three commands on two counters | 3.5 us | 186 |
| A binary record, with `struct` | 4.4 us | 349 |
| A 600-byte JSON record | 13.1 us | 1,075 |
| An endless loop, allocation, command loop or pattern | 1.6-2.7 ms | The limit |
| Endless `s + 0` on 1 MB, the worst that I found | 18 ms | The CPU limit |

The JSON trade misses the aim of a few microseconds. About 9 us of it is cjson building and walking a table of 50 strings. At 5,000 trades per
second that is 7% of a core, so I stopped there.

**Wrong guess: that steps measure time.** Thirty times `s + 0` on 200 kB take 5.1 ms and count as 32 us, so the node's throttle took that
script for a short one. The throttle now gets the CPU time too. Reading it at the start costs 0.8 us of the 1.8. The wall clock is
nearly free, but would blame a script for every preemption. In the simulator only steps count towards the throttle.

**Wrong guess: that the throttle need only remember long scripts.** Fifty connections flooded one of four nodes, beside 2,000 operations per second
with scripted trades. One run each:

| Flood | Trade p99, remembering long scripts | Remembering short ones | Read p99 then |
| --- | --- | --- | --- |
| None | 9 ms | 5 ms | 0.8 ms |
| One endless loop | 10 ms | 6 ms | 3.4 ms |
| A new endless loop in each call | 226 ms | 7 ms | 3.6 ms |
| A new body that compiles for 10 ms | 2.5 s | 13 ms | 12 ms |
| A new script of 18 ms | 2.5 s | 20 ms | 18 ms |

New scripts kept the debt above the limit at which all were refused. No node was evicted in either version. A gateway's syntax check has the same throttle.

## One call with 7,000 long arguments

An independent test stopped a node for 2 s with `math.max(unpack(t))`, where each element was the same numeric string of 1 MB. The gateway's resend then stopped the other holder too.
The limits assumed that a library call is linear in one string, but a variadic one converts each argument. Wrapping those functions would need a complete list of them.
So the linked copy of Lua now calls metered versions of `strtod`, `strtoul` and `strcoll`, as that of cjson does for its allocations. The last one covers a comparison of strings of zero bytes, which calls it for each byte.

## Known vulnerabilities

| CVE | Here |
| --- | --- |
| 2025-49844, a use after free in the parser | It needs a collection, and none runs |
| 2025-46817, an overflow in `unpack`; 2024-31449, in `bit.tohex` | Wrappers check the arguments; tested |
| 2025-46819, in the lexer; 2022-24834, in cjson | They need hundreds of megabytes, and no string exceeds 1 MiB |
| 2025-46818, shared metatables | Each call has its own heap; tested |
| 2015-4335, bytecode | Only source text loads; tested |
| 2014-5461, variadic functions | Debian's changelog has the fix |
| 2025-67733, line breaks in errors | The RESP writer replaces them; tested |

The descriptions are from memory and from secondary notes; no exploit was run. The interpreter is C code in the node's process, so whoever has the client password is
trusted not to know a new one. libFuzzer ran 540,000 sources and 610,000 library inputs without a finding, with no coverage feedback from Lua itself.

## Compatibility

The differential test sends about 3,000 scripts to Valkey 9.1 and compares error texts too. It found one bug: an error in the default comparison of `table.sort` had no line.
Three differences remain. Valkey omits the SHA-1 from errors and a sentence from `NOSCRIPT`, where we follow Redis 7. And its Grisu2 turns up to one
number in a hundred into a longer text, such as `19.203735000000002`, where ours is the shortest.

A returned error rolls back, as a raised one does. `return redis.error_reply(...)` is how scripts refuse a trade, and a caller that sees an error must be able to rely on it.

## Through gateways

`bench/scripted_trades.py`, 8 nodes, 8 gateways, 1,000 clients and 2M accounts on a quiet 32-core machine; three alternating runs of each style at `12306c10`.
[docs/scripts.md](../docs/scripts.md#speed) has the guild bank. With versioned trades, that bank made 57-59% of all trades late at 5,000 per second.

| Main job at 80,000 ops/s, no faults | Versioned | Scripted |
| --- | --- | --- |
| Ordinary trades, p50 / p99 | 3.1-3.5 / 5.5-9.4 ms | 2.8-3.1 / 5.3-7.0 ms |
| Bank trades, p50 / p99 | 4.1-4.7 / 10.6-15.5 ms | 2.8-3.1 / 5.3-7.0 ms |
| Gateway CPU for each operation | 93 us | 70-71 us |
| Node CPU for each operation | 96-98 us | 97-98 us |

The last row shows nothing: these nodes poll, and used their whole cores in both styles. So I ran 4 nodes with `--spin-us 0` and 2 gateways, alternately, on a shared machine:

| | Versioned | Scripted |
| --- | --- | --- |
| Node CPU for each operation, at 20,000 ops/s | 121, 119, 116 us | 126, 127, 116 us |
| Gateway CPU | 69, 78, 75 us | 52, 56, 66 us |
| Late trades at 10,000 ops/s, with a kill, a pause and an empty disk in 36 s | 0.23%, 0.08% | 0.26%, 0.18% |

Scripts cost the nodes up to 7% more, and nodes and gateways together 5-7% less. One fault stops half of the buckets of so small a cluster,
so these runs cannot show the target of 0.01% late trades. That needs the full size, where it is not measured.

The benchmark's script cannot compute XXH3, so its records' checksum omits the three fields that it rewrites. The audit checks those. A record keeps its size,
where the versioned trade draws a new one from the same distribution, so the benchmark does not measure a value that outgrows its reservation.
The trade count serves as the key's version, which gives runs through gateways a check for stale reads.
