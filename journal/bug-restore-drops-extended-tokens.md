# Open: a restore drops a token that an outage would have extended

A lead from an independent test of backups.

With a retention of 3 s, a cluster is stopped for 7 s. Restarted, it replays the token. Recovered and restored
into another cluster, it applies the resend again. The primary keeps its outages in memory and adds them
only when a token reaches its expiry time, so a backup has the original time.

A caller that stops resending one retention after its first send is not affected.

No fix was built, for lack of time. An exact one stores each bucket's outages and the time of its last
result in the backup, which needs backup format 2. Adding an hour to every restored token was rejected: a
restore promises the same expiry times, and a bucket that is full of tokens would stay full for that hour.

`test_restore_keeps_a_token_that_an_outage_extends` is the expected failure.
