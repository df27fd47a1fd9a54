# A restore collapsed on a slow link

Found by an independent test of the operator's tools. Over 16 Mbit/s, a restore of 40 MB sent 260 MB, got
healthy nodes excluded, and failed after 130 s.

Each of four threads kept 1 MiB for each node in flight, with a timeout of 2.5 s. A request that timed out
was sent again while its first copy was still queued.

The window now starts at one request. It grows while replies take less than 100 ms above the fastest, and
shrinks otherwise. A request has the command's `--timeout`, since one value of 4 MiB may need longer than
2.5 s. The cost is a few round trips at the start.

`RestoreScenario.SlowLinkCarriesEachRecordOnce` fails without the change. The original reproduction now
takes 21.4 s, sends 42.6 MB, and leaves the cluster healthy.

## The test had passed by chance

An unrelated change shifted the scenario's random numbers, and it failed. With 16 seeds for the target, 8 exceeded its
limit of 12.5 MB, by up to 11.7 MB. At 1 MB/s a request of 128 KiB keeps a node's heartbeats waiting for 130 ms,
so healthy nodes were evicted, and their requests were repeated.

Requests of 16 KiB alone left 2 of 24 seeds above the limit. The window now also aims at a delay of 25 ms instead of 100.
With both, 24 of 24 seeds send at most 10.9 MB. On loopback, three alternating restores of 160 MB on a busy machine took
0.67-0.91 s, against 0.86-0.95 s before.
