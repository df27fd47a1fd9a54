# Large copies restarted on a slow disk

State: the resets are fixed. The controller's documented copy timeout still repeats some images.

**Found by** an independent test of histories, as a lead: in 2 of 4 runs with a disk of 30 to 50 MB/s.

**How it showed.** A node was killed whose pair had buckets of 250, 60, 60 and 60 MB, and the new backup's disk
wrote 30 MB/s. In two runs at 1bfedc5 the source counted 4 and 3 `copies_interrupted`, and sent 9 and 8 images
for 4 buckets. The repair ended after 20 s.

**Cause.** `CopyReceiver` stops reading while a complete copy waits behind an image that the log is writing. The
source went on with a third image, which closed TCP's window. `TCP_USER_TIMEOUT` also applies to a closed window,
so the connection ended after 3 s, and the target discarded what it had received and written.

**Fix.** `CopyTransport` starts no copy while an unanswered staged image has a complete copy behind it, so a
paused connection has nothing to send. A longer timeout would also have delayed every real loss of a connection.

**Results.** Two runs had no interrupted copy and sent 6 images each. They took 21 and 22 s, so the repair is no
faster. One staged image was still abandoned in each. That fits the controller's timeout of 4 to 8 s, which a
write of 250 MB at this rate exceeds, and which then doubles; it was not traced.

**Cost.** The third image starts one sync later.

**Test.** `StagedCopyScenario.SourceSendsOnlyOneCopyBehindAnUnansweredLargeImage`. It counts the copies (4 before,
2 now), because the simulator has no timeout for a closed window.
