# A pipeline found a key after it had seen that key's expiry time pass

Found by reading the code for [another bug](bug-backup-with-ttls-is-no-serial-prefix.md). It was shown only in the simulator.

**Symptom.** Two keys had one expiry time. In a merged pipeline whose validation took 110 ms, `DEL a` found nothing, and the following `GET b` found its key.

**Cause.** Unlocked reads are valid for the start of their validation, so [a round at a fixed time](bug-wide-deletion-count.md) must use that time.
The member that holds it was never assigned, and the later time of the repetition was used.

**Fix.** The round records the time when its validation begins.

**Cost.** The relative TTLs of such a pipeline start one round trip earlier, still within the call.

**Test.** `CommonTtlScenario.UnlockedReadFindsNoKeyThatAnEarlierWriteSawExpire` failed before.
