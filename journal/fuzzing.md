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
