# The benchmark reported corrupt values after a change to `Update`

A regression within this round, in the benchmark alone. `test_backups_under_trades_and_faults_pass_the_audit`
showed it as "the value is corrupt or belongs to another key", and so did `pairkv bench` on hot keys
without a fault.

The fix for two hot keys makes a retry of `Update` read every contended key again. The benchmark
assumed that a retry reads only the key whose check had failed, and checked each answer against that
key. The store's answers were right.

The benchmark now finds a read's key by its name, and computes a key's write again if its version has
changed. No check was removed. That test passes again.
