# 2.5: misleading results of failed checks

The project's own records listed the first two, and a review the third. Each has a test in `FailedCheckScenario` that failed before.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A check that failed after its transaction's own write reported a version that the bucket's next write then took. A later check of it passed for another value | A staged write has the index of the next entry | It reports a version that no key can have |
| `Result::current` showed a hash as an empty string | It had no type | `current.number` is `ValueType::kHash` |
| `SET k v PXAT 1` did not fail a `WATCH` of the absent `k` | It became the deletion of an absent key, which leaves no trace | It becomes a put and a deletion, which every format applies alike |

For the third, Redis 7.0.15 fails the `WATCH` and Valkey 9.1.0 does not. The documents promise the replies of Redis 7.0.

Reporting the stored version with the staged value was rejected: a retry that computed from that value would commit. With one constant as the version, the
seeds' callers checked for it after the same write, and were told the version that they had expected. Such a check now gets the constant minus 1.

`CHECK key VERSION 0` still means "absent", and so passes after a creation and a deletion. That is its definition; `WATCH` detects both.
