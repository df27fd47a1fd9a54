# `cluster restart` restarted every controller although none could reach etcd

**Found** as a lead of an independent test of the operator's tools. With a wrong `etcd =` in the
controllers' files, the command went on to the next controller after the first had come back useless.

**Cause:** it checked the cluster, which looks healthy while one old controller is left.

**Fix:** it waits for the restarted controller's own `/readyz`, and stops there otherwise.

**Test:** `test_rolling_restart_stops_at_a_controller_that_cannot_reach_etcd` fails at 22c595e.
