# Review of changed tests, 8d9099d to b55440b

This review is model-labelled. A model that wrote none of the changes read them. It built and ran nothing, so the
stricter forms are untested. The rule: a fault test's limits, timing, workload, seed and assertions may not be loosened,
and a wrong test may be replaced only by one as strict. A change is *planned* if the plan for 0.3 changed or deleted the
behaviour that the test asserted. New tests are not listed.

## Looser, and not planned

| Test | Commit | Change | Stricter form |
| --- | --- | --- | --- |
| `WriteSurvivesAnOldDiskOfTheNewcomerAndARestartOfTheSurvivor`, `Row06QuicklyRestartedPrimaryCatchesUpFirst`, `SuffixAfterGapScenario` | 6d7bf61 | `SimProgram::synced_end` is set by default, and a rollback keeps it. It now exposes the old disk, although the first test needs one that passes for current | Call `synced_end.reset()` on the rolled-back node before its restart |
| Random seeds | 6d7bf61 | `HealCluster` confirms the disks in every run that has lost, retired or replaced a node, also with single faults. Only a lone disk after an unclean reboot should wait | Never confirm in `FaultProfile::kSingle`, and elsewhere only after a restart without `synced_end` |
| `ClosedLoopRecoversFromASlowdownInWhichCallsTimedOut` (the test of [U3](bugs/bug-u3-closed-loop-refused.md)), three cases of `SlowMinorityTest`, `LimitsNormalLoadOnlyAfterLastingLossOfCapacity` | f4def06 | Deleted with the client's limiter. Their behaviour is still promised, and `OverloadScenario` has no such load | Port them, with their durations and no failed call |
| `NeverRefusesDuringFailoverThatHalvesCapacity`, now `FailoverCausesNoRefusal` | f4def06 | The load is 0.87 times the remaining capacity instead of 1.4 | A load of 0.7, with the capacity halved for 1.2 s |
| `LatencyDoesNotCreepUpInALongOverload`, now `KeepsGoodputInALongMildOverload` | f4def06 | 12 s at 1.2 times the capacity, instead of 30 s at twice | Add the earlier load |
| `BacklogFromBeforeTheDetectionDelaysNoLaterCall` and `RefusesCallsEarlyThatNewerOnesKeepOvertaking`, now `OpenLoopScenario` | f4def06 | 50% goodput in the first second, instead of 80% from 0.7 s on. 2% of the refusals may take any time; before, every call ended within 125 ms | Add both bounds |
| `test_directories_that_were_moved_before_the_upgrade_serve` | 81adc25 | Runs 0.2.0 by default. [Its bug](bugs/bug-w17-intact-disks-count-as-lost.md) needs a directory of 0.1.3, which must still open. `test_prepared_write_with_many_result_records_opens` also lost 0.1.3 | Parametrize both with 0.1.3 again |
| `OnlyTheBucketOfTheTokenReceivesTheResultsAfterAFailover` | b1d384b | 32 KiB of results instead of 256 KiB. The test of the new path for large results has no fault | Done: `NoOtherBucketReceivesLargeResultsAfterAFailoverOfTheToken` has 256 KiB |
| `AShutdownEndsAlthoughAClientKeepsSending` | a71c7d5 | Ten more sends, or 200 ms, before the stop must have ended | Send until `has_stopped_`, at most 50 times in all |

## Promises and open bugs

| Subject | Change | Verdict |
| --- | --- | --- |
| Forced recovery (8d90147) | It may halve a trade that only stored its token in the lost bucket. That [was fixed](bugs/bug-forced-voter-halves-a-trade.md) for a checked key, and RESP writes now have a token by default | Weaker; [restored](bugs/bug-forced-token-bucket-halves-a-trade.md) |
| A lone disk after an unclean reboot, and a cold start without a majority | They wait for a confirmation | Planned |
| "Outside the failure model" | Replaces "What cannot be detected" | Planned |
| 2.8, a copied etcd member | Left the open bugs without a fix, and its test is deleted | Planned: the guarantees state it |
| W7, old devices in `backup recover` | It reports a time instead of refusing | Planned |
| K10, and `backup create` of 0.2.0 | Left with the write path of format 3 | Planned |
| The other rows that left the open bugs | Each has a fix and a test | Fixed |
| `test_failed_checks_of_a_large_value_fit_a_small_node`, `PartialWriteWaitsForNoImage` | Unchanged | They lack the strict form of the other expected failures |

## Planned

| Tests | Change |
| --- | --- |
| The harness, the audit, `pairkv chaos`, `ServerTest` and `SimClusterOptions` | They turn required tokens off, so their tokenless writes still run. Other tests have the default |
| Both slow pipelines of `test_resp_closes.py`; three expected failures of W4 | The pipelines send tokens, and the expected failures are deleted: exempt keys now behave as in Redis |
| `StopTest`, `StopWithWatchTest`, `test_resp_closing_reply.py` | `=99EOF`, held input and delayed refusals are deleted. The new stop has its own cases |
| `ResentBlockTest`, `test_resp_watch.py`, `test_resp_differential.py` | `WATCH` with a token is refused, and a stray `EXEC` is unknown |
| `test_a_half_closed_connection_gets_its_replies` | Writes after the close may be refused. It asserts that exactly the answered ones applied |
| 200 seeds of format 3; the cases of formats 1-3 in scenarios, tokens, imports and placement; `test_recovered_bucket_upgrade.py`; two client tests of old nodes; four transcript lines; the fallback of `DBSIZE` | Those write paths and messages are deleted. Fixtures of formats 1-4 still open, with two more cases |
| `TokenTimeEstimateTest` | A token of format 3 may last two retentions instead of one, since the estimate runs once |
| `TwoNodeTest`, `RestoredStoreTest`, `DestructiveCommandTest`, `Row07PowerLossKeepsEveryWriteInEachRestartOrder`, the tests of copied clusters and restored etcd, forced recovery in the seeds | They confirm, or start with a proven log. Their assertions on data are unchanged |
| Imports, the audit's `bench`, the runbook, `ClusterTest` | They pass `--overwrite`, use an empty cluster, or need TLS |
| `LimitsTest`, and the other cases of `OverloadTest` | Credits replace the client's limiter. `OverloadScenario` has the same kinds of load |
| The lossy case of `test_datagrams.py`, `HybridStreamTest` | They expect resends by datagram. The fallback to TCP keeps its own cases |
| `TokenTest`, `OneRoundTest` | A token may commit in one round, which has its own scenarios |

## As strict or stricter

| Tests | Change |
| --- | --- |
| The other expected failures | Each accepts only its symptom, and most fail if it disappears |
| The expected failures of W6, W15, W16, X19, X20, 2.6, K2, R14, R16, phpredis's reconnect and the burst of overwrites | Now assertions, some in other files |
| `UpdatesOfTwoHotKeysNeedFewAttempts` | The same threshold over 100 start times, which include the earlier one. The bounds of its companion test are unchanged |
| The tests of U11 and G9 | A TTL keeps them on the path on which the home decides |
| `ResendAfterItsOwnTimeoutAppliesOnce` | Runs with one round and with two |
| `MergedBlocksThatWerePreparedReplayTheirResults` | Drops the decisions instead of holding them, and still asserts prepared writes at the cut |
| `UnlockedReadFindsNoKeyThatAnEarlierWriteSawExpire` | Holds the same vote, selected by its sender |
| `test_repeated_restart_starts_the_node_that_has_stopped` | Restores the marker that a drain now deletes |
| `MoveThrottleScenario`, `GlobTest`, `test_incomplete_restore.py`, `test_upgrade.py` | Moved or extended, with the same limits |
| `one_round.pml` | One more assertion, and two mutations |
| The simulator's and `pairkv chaos`'s faults | Zone faults are added. The simulator's CPU cost is off unless a test sets it |
| `src/checker` | Unchanged |

## After the review

These changes followed. The three rollback scenarios hide the rollback again, seeds with single
faults get no confirmation, the test of moved directories runs 0.1.3, and the shutdown test has its 50 sends. The overload tests were
ported in fc4115d, two of them as expected failures. The one-round token tests now also write a key in the token's bucket, because a
bucket with only the token [takes two rounds](bugs/bug-forced-token-bucket-halves-a-trade.md).

## Second review

A second model-labelled review read the changes from b55440b to eb4ab06. The tests below were looser than their predecessors. **All but the last have their earlier loads, durations and bounds again**; see [admission](admission.md#the-second-controller).

| Test | Before | At eb4ab06 |
| --- | --- | --- |
| `LossOfCapacityForThreeSecondsCausesNoRefusal` | No failure | An expected failure |
| `RecoversFromAColdStartAtFullLoad` | No failure, over 80% goodput | An expected failure with one client; it cannot fail with 10 or 60 |
| `FailoverCausesNoRefusal` | 1.4 times the remaining capacity | 0.87 times |
| `KeepsGoodputInALongMildOverload` | 30 s at 2x | 12 s at 1.2x |
| `OpenLoopScenario` | 80% from 0.7 s on, every call within 125 ms, under 1% late commits | 50% in the first second; late commits and 2% of the refusals are unbounded |
| `KeepsThroughputOnASlowNetwork` | 60 ms for 18 s, 70% | About 10 ms for 4 s, 90% |
| `ClosedLoopScenario`; `ClosedLoopThatGrowsGraduallyIsNeverRefused` | 10 s; 8 s with 90% throughput | 6 s; 4 s without that assertion |
| `SlowDisksCauseNoRefusal` | 120 ms for 5 s | 50-60 ms for each disk operation, for 4 s |
| `StalledOwnersLeaveAShareToTheOthers`, new in this release | 50% for one owner | 40% |
| `ABatchAndTheWindowShareOneChargedCopyOfAnEntry`, new in this release | A lower bound of 0.75x | None; a later assertion mostly covers it |
| `test_prepared_write_with_many_result_records_opens` | Also with 0.1.3 | Without |

Six other tests were deleted with the unreleased changes that were undone: moves by memory, restarts without a drain, and one round for a bucket
with only the token. The review found no loss or wrong answer in eb4ab06. Only the client enforces its rule, and no released client breaks it.

## Third review

A model's review of the changes from 2d7e2cf to a7bef6b. The model wrote none of them, and built and ran nothing.

| Test | Change | Verdict |
| --- | --- | --- |
| The overload scenarios of the second review | They have the loads, durations and bounds that its table names. Both expected failures are assertions | Stricter |
| `OpenLoopScenario`, against 0.2.1 | 4 s of overload instead of 6 s (9 s with 60 clients), and 0.5 s of checked recovery instead of 1 s. Like most of the ports, it starts with 500 ms of light load. `KeepsTradesOnTimeWhoseCommitIsMuchSlowerThanARead` has only its bound on late commits there | Still looser than 0.2.1 |
| `StalledOwnersLeaveAShareToTheOthers`, `ABatchAndTheWindowShareOneChargedCopyOfAnEntry` | 50% for one owner; a lower bound of 1x | Restored; the second is stricter |
| `SlowClientCommitsOnAHotKey` | Eight start times, which include the earlier one. Each must commit all fast updates. The expected failure needs its symptom in any one | As strict on the product. It notices a partial fix later, and still has no lower bound on slow commits |
| `test_commands_at_their_limits_abort_no_node_and_lose_no_key` | 16 script cases changed the seeded order. Since 43b29e3 they follow the others, which have their earlier order | As strict. **Its file failed twice on a loaded machine**, once with `-UNKNOWN` for the 16 MiB command, and passed twice alone. The cause is unknown |
| `ReadReceiptScenario`, against 07a6e6a, which added it | Two cases and one assertion left with the request message, the format gate and the load estimate. Both planted bugs remain | As strict for the new design. No scenario has a backup that ignores the flag |
| `test_resp_hot_keys.py`, `ReadReservationScenario` | Deleted with the read reservations of RESP. The changelog and U8 record it | Deleted with the feature |
| `tsan_cluster_suppressions.txt` | New: `race:regex_traits` | Slightly wider than its comment: it matches any such frame of `std::regex`. pairkv's only pattern is a local variable |
| Random seeds, the backup check | Scripts in half of the seeds, and segmentation offload on three of four hosts, which change the run of every seed. Three more planted bugs and two more required counters | As strict; the seed counts and checks are unchanged |
| `test_client_packages.py`, `test_bench.py`, `test_monitoring.py`, the alert rules, `GapReplayTest`, `HybridStreamTest`, `DatagramSocketTest`, `OverlappingWriteScenario`, the fuzz targets | Added cases, or a changed interface. Scripts have a bound of 2/3 under contention; other calls keep 3/4 | As strict or stricter |
| `model`, `src/checker` | Unchanged | As strict |
| `test_gateway_threads.py`, new | It must saturate the gateway's threads within 60 s. After this review its batches became 15 times larger | Less dependent on the senders' speed, but still on measured load |
| `test_script_commands`, new | A preemption could make a gateway skip the syntax check that it expects | Fixed: the gateway counts CPU time |
| `RestartedHoldersWithDifferentLogEndsNeedNoImage`, new | Since ee48ae2 its bucket has a 15th of the memory limit, instead of 1.5 MiB without a limit | Narrowed with the feature: smaller buckets send an image again |
| The RESP `OverloadTest`, new | Only a key-ordered connection counts as multiplexed, and a new case has the default ordering | Changed with the feature |
| `SlowLinkCopyScenario` | The expected failure at the lowest rate is an assertion | Stricter |
| `PlacementTest`, `NodeScoreCausesTest` | Changed interfaces, added cases | As strict |

No new test lacks an assertion.

After this review `OpenLoopScenario` got the durations of 0.2.1 again. Goodput and recovery hold, but in the added seconds the slowest call of two cases
takes 207 and 265 ms. That one bound is an expected failure there, with a ceiling of 300 ms, so those cases are still looser than in 0.2.1.
Another model read that change, and the one to the [fault that restores copies](old-disks.md#the-random-seeds-lost-sight-of-copied-files). The fault is stricter for its planted bug, and
has every earlier case, but an old copy without a reboot is now 6% of its runs instead of 90%. A shift of the seeds can still lose that bug, with a chance of about 2%.

## Fourth review

A review of the changes from dc161759 to 0c81c0b4. The verdicts are model-labelled. The model wrote none of the changes, and built and ran nothing.
The follow-ups ("Since", "Still open") were added afterwards, and have had no review.

| Test | Change | Verdict |
| --- | --- | --- |
| `NodeThatNoClientReachesGivesUpItsPrimaries`, `ClusterLeavesANodeThatNoClientReaches` | They refuse relays, with unchanged assertions | Looser for the default: the variant with relays has no writes and no later kill, and checks one key's primary. Since restored: `RelayScenario` asserts all of these with relays |
| `OneClientWithABadNetworkMovesNoBucket`, `OneClientWithABrokenPathMovesNoBucket` | They refuse relays | As strict: `RelayScenario` asserts an unchanged epoch with the default |
| The scenarios of `one_round_test.cc` | They refuse relays, which would bypass the held frames | As strict for each rule. Only the seeds lose a one-round reply while relays are on |
| `test_gateway_threads.py` | It asserts one thread with one connection instead of seven | Looser: one connection is never split. The earlier form depended on preemptions. Since replaced by `SessionBalancerTest`, in simulated time; it fails with a saturation threshold of 0.7, and without the second saturated interval |
| `KeepsTradesOnTimeWhoseCommitIsMuchSlowerThanARead` | Ported, with the earlier load, durations and shares | Looser than in 0.2.1: a trade takes about 4 times as long as a read, not 9. Its author reports 74% on time with disks of 16 ms instead of 12. **Still open**: `KeepsTradesOnTimeOnSlowerDisks` now has 16 ms as an expected failure. Trades on time are 70% of the capacity's, against a bound of 90%, and the slowest call takes 187 ms |
| Simulated datagrams | All that are pending share one buffer, also on hosts without offload | Slightly looser: ASan misses a read past a datagram's end. `DatagramRunTest` has separate buffers |
| Random seeds | One more fault, the feed in a fifth of the seeds, five more planted bugs and four more required counters. Every seed's run changes | Apart from the next row as strict: counts, checks and the share with the backup check are unchanged. No counter requires a relay. Since added: `client_relayed_links` |
| The planted bug `trust_copied_files` | None of 3,000 seeds caught it, so it [moved](old-disks.md#the-random-seeds-lost-sight-of-copied-files) to `CopiedFilesScenario` | As strict for that rule, but looser for the seeds: no test shows that they detect an old copy |
| `OpenLoopScenario`, `ClosedLoopScenario`, `OnlyClientThatCannotReachAPrimaryIsServed` | Three expected failures are assertions, and the closed loop has a latency bound | Stricter |
| `test_interrupted_restart.py`, `test_containers.py` | The controller's state replaces the marker file and the `postStart` hook | As strict |
| `OverdueOrExpiredBacklogIsSentAtOnce`, `log_fixture.h` | `ExpireBacklog` is deleted, and its replacement has a test. A superseded record must be dropped instead of skipped | Changed with the design |
| `test_command_limits.py` | Repetitions of failed cases were added and removed | Unchanged |
| The other existing tests | Added cases, changed interfaces, messages and format numbers | As strict |
| `test_a_planned_promotion_loses_nothing`, new | It accepts a lost write if the command warns | Weak: a premature warning passes |
| `test_diagnosis.py`, new | Healthy disks must average under 25 ms a sync | It depends on the disk's speed. Comparing the nodes would not. Since changed: the slow node must have the highest mean, above 25 ms |

No new test lacks an assertion. Reading found no race in `test_feed.py`, `test_standby.py` or `test_shards.py`.

## Changed tests from 0f132aa3 to 212386ec

The verdicts are model-labelled, and come from reading the diffs. No existing test was disabled, or got a retry or another seed.
Two lost a minor check, and both are marked in bold.

| Test | Change | Verdict |
| --- | --- | --- |
| `read_archive_end` in `test_feed.py` | Takes the JSON of `feed info` whatever its exit code, because an archive with a lost range now exits with 1 | **Slightly looser.** Every wait used to need exit code 0. No process test now asserts that code for an intact archive |
| `SlowCommitScenario.KeepsTradesOnTimeOnSlowerDisks` | The expected failure at 16 ms is now a parameter of the passing test: over 90% of the trades on time instead of 60%, and under 1% late | Stricter, but **the bound of 250 ms on the slowest call is gone.** The case of 12 ms never had it |
| 13 scenarios in `overload_test.cc`, and the slow commits | `AddClients` replaces `ConnectClients`, so the clients start without 500 ms of warm-up | Stricter: the same limits after a cold start |
| `ClosedLoopScenario.IsNeverRefused` | The load runs 2 s longer. Callers that switch clients get a latency bound, 65% of the timeout | Stricter |
| `ClosedLoopRecoversFromASlowdownInWhichCallsTimedOut` | 2,100 callers instead of 1,500 | Stricter |
| `BacklogMonitorTest` | Its reports also carry the backlog, from which the monitor now computes the latency. One assertion is new | As strict |
| `FakeNode` | Decodes load reports, and can send a backlog state | As strict: the default state is the earlier one |
| `RunCallers` in `overlapping_write_test.cc` | Takes a seed, and can count failures instead of asserting each commit | As strict: the existing tests keep seed 1 and the assertion. Only the new test with 96 callers allows 12 failures |
| `BacklogSchedulerTest` | The mock's reply moved into a virtual method | As strict |
| `PeerMonitorTest` | The delegate records the duration of a silence | As strict |
| `TimerQueueTest.RunsUncancelledTimersByDeadlineAndSequence` | Checks the count and the next deadline at every step, and also runs with distant timers | Stricter |
| `StreamPair` | Allows 64 KiB of unacknowledged bytes between nodes | As strict: the existing tests keep 16 KiB. The new limit is the product's |
| `PackedDeltaTest.RoundTripsAndSharesPlacements` | Also checks the relative format | Stricter |
| `PackedRoutesTest.FailoverTakesAThirdOfItsBytesInAClusterOfAnySize` | The bound is a sixth, and the name says so | Stricter |
| `PackedRoutesTest.MalformedInputIsRefused` | Ported to the bit stream | Stricter: the four cases remain, and four are new |
| `ArchiveFilesTest.KillsPowerLossesAndFailedWritesLoseAndRepeatNothing` | A process lives for up to 70 storage steps instead of 40, since a block takes four more. Each restart must find no lost range | Stricter: the same number of kills, and three more assertions |
| `ArchiveFilesTest.EveryDamagedByteIsReportedOrHarmless` | Includes the last seal, and skips the new file `extent`. The writer need no longer refuse a damaged end | As strict. `WriterContinuesAfterEveryDamageOfTheNewestSegment` checks the new behaviour at every offset, and `DamagedExtentLeavesTheEventsReadableAndTheEndUnknown` that file |
| `ArchiveFilesTest.MissingSegmentIsReported` | Replaced by `EverySetOfMissingSegmentsIsReported` | Stricter: 15 sets instead of one |
| `ArchiveFilesTest.PollsReadNoOldHeadersAndStillReportDamage`, `FeedReplayTest` | Find the segment by name, and pass a new argument | As strict |
| `FixtureTest`, `FixtureClusterTest` | Also run on format 5, and then expect its marker | Stricter: formats 1 to 4 keep their expectations and files |
| The feed fixture in `backup_version_3` | Has a rewritten segment, and the file `extent` | As strict. It pins an unreleased format, which changed |
| `check_installation` in `test_install.py` | Also runs the README's example from the installed files | Stricter |
| Fuzz targets for archives and map deltas | Also call `FindMissingRanges`, and round-trip the relative format | Stricter |
| `FaultInjector::HealCluster` | Confirms disks after overlapping faults only if a node has restarted, or will, without a synced end | Stricter: fewer seeds get an operator. 450b4377 widened that condition for seed 34959, and it is still narrower than at 0f132aa3 |
| `Faults::RestorePair` | Half of the cases also kill the controllers, and use copies that are 200 ms older | Stricter: 12 of 3,000 seeds catch the planted bug, by the commit's message. The further draw changes the schedule of each seed with this fault |
| The simulated datagram socket | A host without offload receives each datagram in its own buffer | Stricter under ASan. Hosts with offload still get joined buffers |
| `bench/feed_cost.py`, `bench/resp_benchmark.py` | A phase for each archive directory, and four new workloads | As strict: the defaults keep the rates, durations and existing workloads |
| `model/*.pml`, `bench/open_loop_costs.py`, and several test files | Links in comments | No effect |

Commit 7ea509e restored both checks. The original model in which a trade takes nine times as long as a read is `QueueModelTest` now, and [an expected failure](bounded-open-loop.md).

Commit 6dd38db came after that review. The fuzz target `operations` had failed on an absence stamp, which is a log index, and so differs between its two buckets as versions do. It now compares
only whether both results have a stamp. That input is a regression input, and 81,000 further ones passed.

`test_client_cannot_write_to_a_partly_restored_bucket` then failed once, because its restore ended in 0.1 s, before the test could kill it. The restore now runs in steps of 1 ms, and is paused during
each `DBSIZE`. The data and the assertions are unchanged. It passed 16 of 16 runs, four of them on two cores. `test_restore_resumes_after_it_is_killed` waits in the old way for a larger restore, and has not failed.
