# Timing constants and source size

The goals were half the timing constants of 0.1.3, and less source. **Both are missed.**

## Count

The sum of these two, for a commit `C`. Defaults of options and unnamed literals are not included.

```sh
git grep -hE 'constexpr Duration k\w+ =' C -- src include | wc -l
git grep -hE '^ +(Duration|RoundTripMultiple) \w+( =|\{)' C -- 'src/policy/*_tuning.h' | wc -l
```

| | 34557e2 | d39bf17 | 831bb8d |
| --- | --- | --- | --- |
| Timing constants (goal: 100) | 201 | 139 | 136 |
| Lines of `src/transaction` | 3507 | 3825 | 3827 |
| Lines of `src/client` | 4690 | 4653 | 4753 |
| Lines of `src/controller` | 5907 | 5082 | 5101 |
| Lines of `src/agent` | 0 | 793 | 793 |
| Lines of `src/policy` | 0 | 1872 | 1871 |

## Built, not merged

`8f2c587` shares constants of the same meaning, and has 111.

| Shared constant | Replaces |
| --- | --- |
| Retry delay, 20 ms | Nine delays of 20-100 ms in tools, the agent, the state log and the peer network |
| Response timeout, 3 s | Three timeouts of 2-5 s in backups |
| Report interval, 1 s | Those of bucket reports, contention and disk positions, and two of the hot-bucket placer |
| Long poll, idle caller, status query, chaos recovery | Two or three constants each |

On top of 2d90f39 it passed 1,000 seeds, 34 integration tests and 1,015 of 1,016 other tests.
`ContendersCommitNearlyAsOftenAsOneCallerAndNoneStarves` failed: the slowest of 48 callers made 5 of 556
commits, and the test requires 6. The cause is unknown, and the test was not run on 2d90f39 alone.
That must be explained before a merge.

Sharing does not reach the goal. The rest needs fewer mechanisms.
