# Nine request kinds

## Problem

Six of 16 request kinds were forms of `kExecute`, and `Reply` had one field for both `failed_index` and
`settled_distance`. Clients and nodes of 0.1.3 must keep working during an upgrade.

## Design (08590fe)

| Before | Now | Bytes, from the encoding |
| --- | --- | --- |
| Six execute kinds | `kExecute` with `Request::mode` | Equal, or fewer from a body of 128 bytes: the body has no length prefix |
| `kConfirmEpoch` | `kReadBuckets` with one item; a ping has none | Equal |
| `kListKeys`, `kCountKeys` | `kScanKeys`, which counts if it has no body | Equal |
| One field for two meanings in `Reply` | Two fields; `error` and `failed_index` only in a failure | At least 2 fewer for `kOk`; no more for a failure |

A node announces the encoding with a feature bit, and `src/protocol/legacy_messages.cc` translates in both
directions. A new wire version was not built, because a node of 0.1.3 refuses it in the handshake.
`test_upgrade.py` passes against 34557e2 with old and new clients. CPU time was not measured.

## Fields that still have a second meaning

- Bits 61 and 62 of `AttemptId::sequence`, and epoch 0 for a one-round commit. Attempt IDs are in stored entries.
- The bytes of a `BatchItemType::kConfirm` item, which ask for a digest slice.
- `BatchAck::growth_level` before format 3.

`ConflictBody` has named fields but keeps its old layout, because votes carry it between nodes of both releases.

## Details from the manual

These describe commit 0f132aa3. They left the manual when it was [shortened](manual.md).

### The cluster format

| Version | Written by | Adds |
| --- | --- | --- |
| 1 | 0.1.0 | |
| 2 | 0.1.2 | The attempt IDs, prepare entries and decisions of one-round commits |
| 3 | 0.2.0 | Local records, routes with a base, uploads and merged tokens |
| 4 | 0.2.1 | Token times, incarnation tags, preimages and commit times |
| 5 | This release | What this page marks "from format 5 on" |

This release reads every version, and writes 4 and 5. A new cluster starts at 5. One below 4 rises to 4 when the first node of this
release registers after a full stop. One at 4 rises in two steps, and none ever falls:

| Step | Condition on every node that is not removed | Effect |
| --- | --- | --- |
| Required | It has registered with the active controller, and reads the version | Older nodes and controllers are refused. Each node creates the version's file. |
| Active | It has synced that file | Nodes use what the version adds. `pairkv status` shows it. |

No node gets a bucket before it has synced the active version's file. See the upgrade procedure.

The controller stores each node's incarnation tags, the map version of its last eviction
and its version offset, answers a node's liveness requests, and sends growth limits with its pings. `src/agent/control.proto` marks the fields.
It also stores since when a node's log is proven complete, a hash of its addresses, and whether it is unverified.
Bit 2 of `BatchAck::growth_level` says that the backup's log-only entries exceed their limit, and bit 3 that
writes should wait for its moves.
The route of a forced epoch may name a suffix holder, with `Origin::kForcedExtended`.

### Encoding

Messages, log entries and images share one encoding (`src/common/codec.h`). A struct is its fields
in the order of its `PAIRKV_FIELDS`, without tags. Those of `PAIRKV_FIELDS_IF` follow if its condition holds.
Those of `PAIRKV_TRAILING_FIELDS` end a payload, unless all are empty. That of `PAIRKV_TRAILING_BYTES` is the rest of the payload, without a length.

| Type | Encoding |
| --- | --- |
| Unsigned integer, boolean, enum | LEB128 varint |
| Signed integer | Zigzag, then varint |
| String | Varint length, then the bytes |
| Sequence | Varint count, then the elements |
| Optional | 0, or 1 and the value |

### Frames

A frame is a 4-byte little-endian payload size, a type byte (`src/protocol/message_type.h`) and the
payload. The limit is 4 KiB before the handshake and 96 MiB after it. Each side first sends a
`Hello`; the acceptor checks the version, the password, the cluster ID and the node ID. A malformed
frame gets a `Refusal` frame with the reason, and closes the connection. The acceptor's
`HelloReply::features` lists optional features, such as datagrams. A dialer that
accepts fragments too says so in a `DialerFeatures` frame. A node passes a `Hello` of the
kind `kRelay` on to its `target_node`, answers as that node, and then forwards every message.

Between nodes, a `Hello` has the dialer's incarnation in `client_id` and the acceptor's in `generation`,
and the reply has the acceptor's. A node refuses a channel from or for a replaced process.

The upper 32 bits of those fields hold the incarnation's tag, and a
node refuses a channel with a wrong one. The controller sends the tags with each delta. A client's `Hello` has a `node_time_ms` of 1, and each
`MapReply` and `CutReply` ends with one varint for each listed node, which is its tag or 0. Pairs of varints
may follow: the index of a listed node, and the tag of a replaced process of it that may still run.

A `CutRequest` of step `kList` with a `hold_timeout_us` of 2,000,000 pauses planned moves.

| Messages | Defined in |
| --- | --- |
| Fragments | `src/protocol/background_sender.h` |
| Client and node | `src/protocol/client_messages.h` |
| Replication and copies | `src/replication/messages.h` |
| Cuts and snapshots for a backup; the bodies of `kRestore`; the feed | `src/snapshot/messages.h`, `restore_messages.h`, `feed_messages.h` |
| Merging the channels of two nodes that dialed at once (no payload) | `src/replication/peer_network.h` |
| Pings between nodes; reports of unreachable primaries | `src/protocol/liveness_messages.h` |
| Two-phase commit | `src/transaction/messages.h` |
| Controller (Protobuf) | `src/agent/control.proto` |

A `MapReply` holds a packed delta (`src/protocol/packed_delta.h`): the changed nodes, the distinct
placements, and for each changed route its bucket increment, placement index, epoch and version.
From format 5 on, the controller stores and sends its deltas in the encoding of `src/agent/packed_routes.cc`.
An `UnreachableReport` goes from a client to a backup and has no reply. `PartialVote` goes only to a home that
has set bit 61 of the sequence in its attempt ID.

A `RequestDeadline` frame (`src/protocol/request_deadline.h`)
precedes each request that has a token, may queue for a key, or is a RESP write. The node does not append it after that time.

If a client's `DialerFeatures` have `kCreditFeature`, an overloaded node sends it `Credit` frames (`src/protocol/credit.h`), which it answers with `LoadReport`s.

After a reload has removed a channel's password, its acceptor sends `kPasswordRequest`, and the dialer answers `kPasswordReply` with its current one.

A `kGetType` with `kReturnAbsenceStamp` returns a stamp for an absent key, which a `kCheckVersion` may carry as its
value (`src/protocol/absence_stamp.h`).

A `kGetTtl` with `kReturnEvaluationTime` also returns the node's time (`src/protocol/relative_ttl.h`).

`src/protocol/read_reservation.h` describes the check with which a gateway of 0.2.1 reserves a hot key before a read.

For a one-bucket read, `Reply::settled_distance` is 0, or 1 plus the distance from
`read_stamp` to the bucket's settled index (`src/protocol/settled_index.h`).

### Keys

The bucket of a key is the high 32 bits of its XXH3-64, multiplied by the bucket count, shifted
right by 32. If the key contains `{`, a later `}` and at least one byte between them, only those
bytes are hashed.

A token is stored as the key `0xFF 't'` + token. A user key that starts with `0xFF` is stored with
a second `0xFF` in front. In a restored cluster, every bucket has the key
of the empty token. Its value, a `RestoreState`, starts with the offset of the bucket's versions.
It may end with the stage `kLocked`, in which the bucket refuses the writes of clients.
A request with the stage `kCompleteIfStarted` ends that; an empty bucket ignores it.
From format 5 on, the stage `kRecovered` replaces a lock that a forced recovery has brought back.

A bucket with tokens has the key `0xFF 't' 0xFF 0xFF "time"`, whose value is a `TokenTime`
(`src/store/token_time.h`). The expiry times of its tokens are on that clock, which stops while the bucket does not serve.
The key `0xFF 't' 0xFF 0xFF "horizon"` holds the greatest issue times of its deleted tokens (`src/store/token_horizon.h`).
Each bucket of a standby has `0xFF 't' 0xFF 0xFF "standby"` (`src/protocol/standby_marker.h`).

The value of a token is a `TokenRecord` (`src/protocol/token_record.h`). One from format 3 or 4 may refer to a second record, which
holds the results of several blocks (`src/client/token_call.cc`). A node accepts only the uses of a token's key that
`src/store/validation.h` lists, and lets no client overwrite a record.

### Log entries

An entry is its type and its fields (`src/store/log_entry.h`). Its index is implied by its order.

| Entry | Effect |
| --- | --- |
| Marker | Starts an epoch. A forced one moves the index to `epoch << 36`, past any lost version. |
| Write | Mutations, with the request's result and, at a home, the commit decision. A put may name an earlier, empty write as its version. One mutation may replace a whole hash |
| Prepare | Locks keys and holds their mutations |
| Resolve | Applies or discards a prepared write. Its keys get the index of the prepare as version. |
| Forget | Drops a decision |
| Trim results | Drops the oldest request results |
| Upload | Adds a part to a large value. One mutation of a later write or prepare may name the complete upload as its value, which consumes it |
| Drop upload | Drops an upload that no write has used. A marker drops all |
| Configure feed, Trim changes | From format 5 on. Sets the feed's retention; drops the oldest records of the change log (`src/store/change_record.h`) |
| Preimage (63) | Wraps another entry, with older state for a log-only backup that a complete copy ignores (`src/replication/preimage_entry.h`) |

An attempt ID with epoch 0 is that of a one-round commit, and ends with a
client ID. Its prepare entry ends with the request's result and, at the home, all its buckets. Its
commit leaves a decision in each bucket.

The upper bits of any other ID's sequence encode the booleans of `AttemptId`. Bits 50 to 59 are ignored.

From format 5 on, these follow. Each is omitted while it is empty.

| Field | Meaning |
| --- | --- |
| `PrepareEntry::result_sources` | The one-round commit has a token. The decision that it leaves keeps the bucket's results |
| `CommitDecision::deferred_writes` | Mutations for participants, which the home has computed after their votes |
| `ResolveEntry::deferred_mutations` | Those of this bucket. They follow the prepared ones |
| `WriteEntry::time`, `PrepareEntry::time` | The Unix time for the feed, while that is on |
| `MutationType::kLock`, in a prepare | Locks a key for a script, and reserves bytes for its deferred write |
