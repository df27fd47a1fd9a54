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
