# Open: a wide `DEL` returns an impossible count

An independent test of the last fixes found it. No fix was attempted, for lack of time.

One `DEL` of 400 pairs of keys, each pair with one expiry time, returned an odd count in 32 of 60 tries. Release 0.2.0 does the same.

The [fix for expiries](bug-expiry-between-evaluations.md) had removed it, but then such a `DEL` never committed while its keys kept
expiring. `NeedsRoundAfterExpiry` therefore commits the third round, which bought availability with a wrong count. Evaluating all
parts at one time, which the home chooses, would give both.

Test: `test_deletion_counts_both_or_none_of_two_keys_with_one_expiry_time`.
