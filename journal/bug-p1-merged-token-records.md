# Open: the replay of a merged block can be unknown (parts of P1 and P4)

Found by independent tests of recorded histories and of upgrades.

Pipelined `TXN.ID` blocks store their results once, in a random bucket, and each token refers to that record. So a resend
is `-UNKNOWN` while that bucket cannot serve, and always through a gateway of 0.1.3, which does not know references.
Nothing applies twice within the retention.

| Option | Verdict |
| --- | --- |
| After the commit, the client replaces each reference with a plain record | Written, and withdrawn before it ran. Nodes would have to let the application role overwrite a token's record, which the fix of C2 forbids. A crash before the replacement would also leave the bug |
| Do not merge blocks with tokens | Fixes both. But [it is 12 to 68 times slower](token-groups.md), so pipelines that work today would reach their timeout and be unknown without any fault |
| The home sends each token's bucket its own results | The real fix. It changes the decision record, its recovery and the space reserved for results. There was no time |

`test_replay_of_a_merged_block_needs_no_other_bucket` and `test_old_gateway_replays_a_merged_block` in
`tests/integration/test_known_issues_client.py` show it.
