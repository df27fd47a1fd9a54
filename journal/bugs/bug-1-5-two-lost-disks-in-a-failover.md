# 1.5: two lost disks while a backup is log-only

State: fixed, from cluster format 4 on.

**Found in** the project's own records. An independent test of the operator's tools also found that
`recover-bucket` ignored the entries of a log-only backup whose directory had been copied.

**How it showed.** A and B hold a bucket. A fails, and B serves with C, which has only the log's suffix until its
image arrives. If A and B then lost their disks, a write that B and C had acknowledged was lost, although its own
pair had lost one machine.

**Cause.** A forced recovery ignored log-only copies. Their entries were also no use alone: an append, a change of
a field or a TTL, and the commit of an earlier prepare all depend on older state.

**Fix.**

- `PreimageTracker` on the primary wraps such an entry with the key's previous value, once per key. The wrapper
  takes no index of its own, so versions are unchanged. A prepare carries the preimages, because its transaction
  is acknowledged before the commit entry exists.
- The first entry of the epoch repeats the prepared writes, and the values of keys whose writes were in flight.
- A forced recovery uses the greatest log-only copy. It continues a complete copy exactly if it can. Otherwise
  `ReplayAcrossGap` applies it to an older or empty copy, with tokens, decisions and locks. It drops a stale
  prepared write of the older copy that would overwrite a later value. `backup recover` does the same.
- That replay and the forced marker are one log record. A crash between two records would leave a copy that
  looks complete.

| Rejected without a build | Reason |
| --- | --- |
| Acknowledge no write before C has the image | Every failover would stop writes for a time that grows with the data |
| Preimages as ordinary puts | They would change versions, and cannot express a prepared write |

**Cost.** While a backup is log-only, the first partial write of a key also sends its value, and the primary keeps
a hash of each written key. A partial write whose preimages exceed 1 MiB waits for the image, and may time out.
So does one above 128 bytes once half of the space for suffixes is used. A prepare with preimages gets no partial
vote from the backup. Format 4 has a new entry type, local record and route origin.

**Still lost, with both of its copies:** a write that only A and B had. The bucket is therefore reported as lost
until an operator recovers it. That includes a write that A and B had committed, and whose reply is delivered or
repeated after the failover. Writes that were still prepared or in flight [are kept](bug-recovery-invents-value.md).

**Tests.** `test_log_only_recovery.py` on real processes; both tests failed before. `SuffixAfterGapScenario`,
two cases of `LogOnlyScenario`, and `GapReplayTest`, which compares 2,000 random logs with their recovery.
