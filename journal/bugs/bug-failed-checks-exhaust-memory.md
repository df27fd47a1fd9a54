# Failed checks of a large value end a small node (open)

**Found by** an independent test of the memory fixes. It is older than those.

**How it shows.** 32 connections each sent a block with a token that failed the `CHECK` of a value of 4 MB. A node under `ulimit -d` of 320 MiB ended with
`bad_alloc`, in 2 of 2 runs. No run without tokens was made in that setting.

**Probable cause, from the code.** A failed check returns the current value. `TokenCall::StoreFailure` copies it three times, and its plain write is outside the limit on token results.

**Fix.** None was attempted, for lack of time.

**Test.** `test_failed_checks_of_a_large_value_fit_a_small_node`, as an expected failure.
