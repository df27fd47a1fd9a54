# Memory for each key

## Expectation
A 20 B key with a 100 B value is one 128 B allocation. Its bucket's table adds 9 B for each slot, at a
load factor between 7/16 and 7/8: 138 to 149 B in all.

## Measurements
Two nodes, `pairkv bench --phase load --accounts N --value-bytes 100`, and the growth of one node's
resident memory from its empty 30 MB. One run each.

| Keys | Load factor | At the end of the load | 14 s later |
| --- | --- | --- | --- |
| 6.4M | 0.76 | 151 B | 143 B |
| 8.0M | 0.48 | 161 B | 153 B |
| 10.0M | 0.60 | 152 B | 146 B |

The first measurement gave 168 B and looked like a leak. It was taken at once, while the load's
request results were still stored (they expire after 10 s), and at a round number of accounts that
lies just above a doubling of all tables. The target of 150 B is missed only there.
`MIMALLOC_DECOMMIT_DELAY=0` changed the result by at most 1 B, so it is not delayed freeing.

`--huge-pages` added 2% of memory and gave no speed: 17.0k (16.1-18.1k) operations per CPU-second
against 18.4k (17.2-19.8k) at a concurrency of 128, and 84k (81-96k) against 93k (83-109k) at 2,048.
It is on for another reason, which is [failover time](failover-time.md).

## A long run
Three nodes, 100,000 accounts, 30,000 ops/s, in ten runs of 30 s (`bench/measure.py --details size`).

| After | Logs | Request results | Decisions | Resident memory |
| --- | --- | --- | --- | --- |
| 30 s | 764 MB | 252,732 | 19 | 508 MB |
| 90 s | 803 MB | 252,653 | 11 | 531 MB |
| 180 s | 803 MB | 252,536 | 11 | 537 MB |
| 300 s | 803 MB | 252,401 | 12 | 545 MB |

Logs and records are constant. Resident memory still rose by 8 MB in the last two minutes, and five
minutes cannot show where that ends.
