# Fuzzing

## Problem

The project wrote its own parsers for RESP, frames, log segments, entries, images and histories. The
codec is small and bounds every length, so the larger risk is a message that decodes but names the
wrong node, bucket or state. Only a real node with work in progress reaches that code.

## Design

A frame target starts a new simulated cluster for each input, leaves prepared writes and running
attempts in it by holding back the votes, and then sends the input as one connection. Its seeds are
recorded from the same deterministic cluster, so their attempt IDs, epochs and indexes are valid. One
cluster for all inputs would be faster, but a failure would then depend on the earlier inputs.

## Throughput of the cluster targets

On one core of a busy machine:

| Setup | Inputs per second |
| --- | --- |
| libFuzzer 14, ASan and UBSan | 12 to 23 |
| The same with `-entropic=0` (chosen) | 61 to 97 |
| Random mutation, `-O1 -D_GLIBCXX_ASSERTIONS`, no instrumentation (also kept) | 850 to 1,900 |

The first guess was that starting the cluster was slow. A profile showed 66% of the time in
libFuzzer's `UpdateFeatureFrequency` instead: the entropic schedule visits every feature, and a
cluster has about 20,000 before it sees any input.

Coverage feedback did not make up for the lower rate. A minute of libFuzzer on each of
`peer_channel` and `bulk_channel` found nothing. Random edits that keep the size and prefer small
values found an abort in each within 2 s. Both forms are kept: libFuzzer found the three bugs in the
plain parsers within 10 s each, and has the sanitizers.

## Bugs found

| Target | Bug | Fix |
| --- | --- | --- |
| `bucket_image` | An image that repeats a key with a hash: the failed insert freed the hash, and the size accounting then read it. | Count before inserting. |
| `controller_state` | A stored delta with a node but without its record threw from the next checkpoint. | Such a delta is malformed. |
| `history_file` | An unknown call whose record has a version indexed the checker's states with -1. | It counts as an unmatched write. |
| `peer_channel` | A vote was accepted from any node. The real vote, if local, was then a rejected duplicate, which aborts the node. | Only the node that got the prepare may vote. |
| `bulk_channel` | A copy without a marker made the node a backup, and a second copy then aborted it by replacing a bucket that had a role. | A copy into a bucket with a role is malformed. |

None is reachable with the application password. After the fixes, 40,000 random inputs each for
`peer_channel`, `bulk_channel`, `control_channel` and `control_agent` passed, as did 15,000 each for
`client_channel`, `admin_channel`, `client_library` and `resp_server`. A final 90 s of libFuzzer on
each of the 19 targets found nothing: 4,600 to 8,700 inputs for one with a cluster, and 72,000 to 1.5
million for the others. The short run of `make test` takes 82 s on four cores.

The short run later found undefined behavior in eight targets' seeds: `PrefetchBytes` added an offset
to a null pointer. GCC's UBSan, which the `asan` preset uses, had not reported it; clang's did.

## Limits

- The runs were minutes long. The cluster targets have seen thousands of inputs under libFuzzer, not
  millions.
- Inputs are a few KiB, so the size limits are left to the unit and integration tests.
- `CopyReceiver` reserves the announced size of an image, up to 512 MiB, which is above the fuzzers'
  allocation limit. No run has hit that yet; it would be a false alarm.
- TLS, HTTP, JSON and Protobuf are parsed by libraries and have no target.

## Format fixtures

A round trip passes when the encoder and the decoder change together, so the fixtures are stored
bytes. Comparing a whole recorded conversation was rejected, since it would also pin timing, batching
and placement. The transcript has one sample of each message instead, and the stored cluster is only
read. The transcript caught its first change within minutes: a field added to `DecisionQuery`.

## A later finding

A short run of `log_records` allocated 334 MB: the bit set that speeds up `BucketPins` grew to the
bucket ID of a record with a valid checksum. It now has a fixed size. The first chunk of a copy could
likewise reserve the whole announced image, and now reserves at most 4 MiB ahead.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### Targets

The targets in `tests/fuzz/targets` run under libFuzzer, ASan and UBSan (the `fuzz` preset, with
clang). Each generates its own seeds.

```sh
scripts/run-fuzzers                   # 2,000 inputs for each target, from a fixed seed.
scripts/run-fuzzers 600 peer_channel  # 600 s; the corpus is kept in build/fuzz/runs.
PAIRKV_FUZZ_TARGET=peer_channel build/fuzz/bin/pairkv_fuzz FILE   # Repeats a failure.
```

A crash, an input that takes 60 s and an allocation of 256 MiB fail every target.

| Target | Input | Further property |
| --- | --- | --- |
| `resp_request` | RESP requests | The commands do not depend on how the stream is split. |
| `resp_reply` | RESP replies | A reply without its last byte is incomplete. |
| `resp_server` | Two RESP connections to a simulated cluster | The replies parse, and the cluster still commits. |
| `handshake` | Bytes to a node's and a controller's port | |
| `client_channel` | A client's frames to a node | The cluster still commits. |
| `peer_channel`, `bulk_channel` | A node's frames to a node that has running transactions | |
| `control_channel`, `admin_channel` | Frames to the controller | |
| `control_agent` | A controller's frames to the nodes | |
| `client_library` | A node's frames to a client | Every call ends. |
| `map_deltas` | Packed cluster maps | The map survives packing. |
| `log_segments`, `log_records` | Log files, as bytes or with valid checksums | A second recovery gives the same buckets. |
| `log_entries`, `bucket_image` | Entries and images | A rejected entry changes nothing, and a copy equals its source. |
| `operations` | Transactions for the evaluator | The results equal those of running the operations one by one. |
| `script_source`, `script_libraries`, `script_reply` | Lua sources, the input of their libraries, and their replies | Only declared keys are written, and the reply is one RESP value. |
| `controller_state` | The controller's stored deltas | A checkpoint of the state loads. |
| `archive_segments`, `archive_payloads`, `feed_time` | Feed archives, as bytes or with valid checksums, and typed times | Positions ascend, and a second recovery gives the same one. |
| `history_file` | History files, through the checker | |

After fixing a failure, save its input as `tests/fuzz/regression/inputs/TARGET.DESCRIPTION`. The
`fuzz_regression` test runs those files in every preset. It also runs each target on its seeds and on
300 random mutations, without coverage feedback but much faster for the targets with a cluster:

```sh
PAIRKV_MUTATION_COUNT=40000 build/release/bin/fuzz_regression_test --gtest_filter='*/peer_channel'
```

A failure leaves its input in `TARGET.failed_input`. Peers with the cluster password are trusted, so
their targets look only for crashes and hangs, not for wrong data.

### Format compatibility

`tests/compatibility/version_1` to `version_4` hold data of each format version.
Each `backup_version_N` holds a backup, the third with a feed archive. The interrupted commit of version 2 has one round.

| Fixture | Content | Test |
| --- | --- | --- |
| `node0` to `node2`, `controller` | The logs and the etcd keys of a cluster that stopped during a commit: strings, a hash, an expiry time, a token, prepared writes, a decision and results | A cluster starts from them, returns the values and finishes the commit. |
| `transcript.txt` | A sample of each native frame except `Refusal` and the Protobuf messages, each log entry, and two images | The current code encodes the same bytes. |

Never rewrite the fixtures of a released version. For a new version N, run
`build/release/bin/pairkv_write_fixtures tests/compatibility/version_N` and keep them all.

### Upgrades

`tests/integration/test_upgrade.py` starts a cluster of release 0.2.1 and restarts every process
onto the new one, while the chaos workloads of both versions use the same keys.
`scripts/build-previous-release` builds each release once from its commit. In a checkout without the
commit these tests are skipped, which fails the run if `CI` is set.

| Test | Expected |
| --- | --- |
| The rolling restart of the runbook, with an old or a new gateway | No failed request through the gateway, each resent token replays its result, and no violation |
| Crashes of one to three nodes in a mixed cluster, with the controllers upgraded first or last | No violation; each version recovers the other's log |
| A cluster with `--max-format-version 4` | Its nodes and controllers roll back. Without the flag it reaches format version 5 |
| `test_old_programs.py`: processes of earlier releases | A node exits with the reason, and changes no file of its old directory. A controller stays a standby. A client or a rolling upgrade from before 0.2.1 is refused |
| `test_cold_upgrade.py`: a start or `backup recover` on the disks of 0.1.3, 0.2.0 and 0.2.1. `PAIRKV_RETIRED_RELEASES=0.1.0` selects that release | Values and tokens are whole, also after a crash or with a node down |
