# W3: a log-only backup's suffix exceeds the frame limit

## Who found it, and how it showed

An independent test of failovers. While a backup was log-only, 330 large transactions were admitted
and then committed together. The primary lost its disk. The backup aborted on a frame of 128 MB, again
at every start, and the bucket never served.

## Cause

1. The limit of 32 MiB was checked when a request arrived, not when it appended its entry.
2. The primary measured the backup's suffix by its own, and dropped its own at 88 MiB. The limit was
   then off.
3. A suffix was always one frame.

## Fix

- A home checks the limit again before its decision, and a write or prepare does after it has waited
  for a lock. The suffix can exceed the limit by one request, and by the entries that finish
  transactions or expire keys.
- A primary never drops its suffix while its backup is log-only.
- A suffix above 88 MiB goes in `SuffixChunk` frames, so a log that 0.2.0 left in this state is handed
  over. The frame does not wait for format 4, because the format cannot rise while this bucket is between
  two epochs. An older receiver refuses it, and gets it again once it is upgraded.

Chunks for every long suffix would exercise the code more, but change the pace of each failover, so
shorter suffixes stay one frame.

## Cost

A transaction that has all its votes can now be refused as overloaded; its client retries. The sender
copies a chunked suffix once.

## Tests

`tests/simulation/scenarios/large_suffix_test.cc`. Without the fix, one test aborts with
`payload_bytes=101714035`, and in the other 50 MB reach the log-only backup. Both pass with it, as does
the report's script.

## The check before the decision was incomplete

A review asked whether a write that waited for a lock checks the limit again. It does. But the home checked only if the
*results* exceeded 64 KiB, so 48 admitted transactions with 1 MB of small values each still sent 51 MB to a log-only backup.
The home now checks before every decision. `AdmittedLargeWritesDoNotExceedTheLimit` failed before.
