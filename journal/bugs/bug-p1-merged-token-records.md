# Bug: the replay of a merged block was unknown, and then applied twice (parts of P1, P4 and W11)

Found by independent tests of recorded histories and of upgrades.

Pipelined `TXN.ID` blocks stored their results once, in a random bucket, and each token referred to that record. So a resend
was `-UNKNOWN` while that bucket could not serve, and always through a gateway of 0.1.3, which does not know references.
A later test showed worse: after an outage of either bucket above the retention, the resends paid again, for 8 to 18 of 60 tokens.

| Option | Verdict |
| --- | --- |
| After the commit, the client replaces each reference with a plain record | Written, and withdrawn before it ran. Nodes would have to let the application role overwrite a token's record, which the fix of C2 forbids. A crash before the replacement would also leave the bug |
| Do not merge blocks with tokens | [It is 12 to 68 times slower](../token-groups.md), so pipelines that work today would reach their timeout and be unknown without any fault |
| **The home sends each token's bucket its own results** | Chosen |

The request is unchanged, so gateways of 0.2.0 gain too. The home builds a plain record for each token, and logs them with its
decision, which a successor repeats. A participant replaces its references before it acknowledges the commit. It compares a
hash of the reference first, so a late decision changes no other record.

The records of one group may have 64 KiB, which a token's bucket needs no reservation for. The home refuses a larger group, and
the gateway then merges fewer blocks.

Cost: the results are stored twice, and a token's bucket logs one more entry for each group. Blocks with large results merge less.
The speed was not measured.

## What is left

A reference stays if its group committed while format 3 was active, was only prepared in a backup's cut, or lost its home to a forced
recovery. Until it expires, its replay needs the group's bucket as before.
The expected failure `test_replay_of_a_merged_format_3_block_needs_no_other_bucket` shows the first case: `-UNKNOWN` in 5 of 5 runs.

## Tests

`MergedBlocksReplayFromTheirOwnBucketAfterAFailoverOfTheHome`, and `tests/integration/test_merged_token_replay.py`.
