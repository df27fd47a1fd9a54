# W5: EXEC committed after a refused WATCH

**Found by** two independent tests, one of the RESP front end and one of recorded histories.

**Symptom.** `WATCH` with a key above 1 KiB, or with 10,001 keys, got `-ERR`. The `EXEC` behind it committed, and
overwrote another client's acknowledged write.

**Cause.** A failed `WATCH` was a flag in the watch list, and there were three ways around it. The flag was only read
if the list had a key. A wrong argument count was refused before the handler that set it. And the parser discarded an
oversized command without reading its name.

**Fix.** The interpreter sets the flag for every error of `WATCH`. The parser keeps the name of a discarded command, and
reports it as soon as it is known; for too many arguments that is after the error reply. An `EXEC` whose list has no key gets
a check of one, so that it takes the same path as any other failed `WATCH`.

**Cost.** `WATCH` without arguments now fails the next `EXEC`, which Redis does not do.

**Tests.** `tests/integration/test_resp_watch.py`: 17 of its first 21 cases fail at 22c595e. The scripts
`resp/failed_first_watch_commits` and `history/failed_watch_commits` exit with 0.

**Of the same kind.** A block without keys was answered locally, so its `TXN.ID` was not recorded (part of W19). It now goes to the
cluster: `test_a_block_without_keys_uses_its_token`.
