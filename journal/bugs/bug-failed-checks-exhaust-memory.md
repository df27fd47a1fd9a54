# Failed checks of a large value ended a small node

**Found by** an independent test of the memory fixes. It is older than those.

**How it shows.** 32 connections each sent a block with a token that failed the `CHECK` of a value of 4 MB. A node under `ulimit -d` of 320 MiB ended with
`bad_alloc`, in 2 of 2 runs. No run without tokens was made in that setting.

**Probable cause, from the code.** A failed check returns the current value. `TokenCall::StoreFailure` copies it three times, and its plain write is outside the limit on token results.

**Fix.** No RESP reply shows that value, so the record of a RESP token omits one above 16 KiB. A C++ call that replays such a token gets `ErrorCode::kResultTooLarge`
beside its failed check. That was not the only cause: the votes with the value waited uncharged in a channel. See the [memory pool](../memory-pool.md).

**Rejected.** A flag that makes the node omit the value. The confirmation of a failure compares it.

**Tests.** `test_failed_checks_of_a_large_value_fit_a_small_node`, and `fail_checks_of_large_value_with_tokens` in `test_memory_pool.py`.
