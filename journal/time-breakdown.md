# Where the time goes

## Questions for 200 machines

One machine cannot answer these, because its network has no delay and all of its processes share one disk and one scheduler.

1. How far is each phase of the main job from the limit of its hardware, and are the machines busy, waiting, or waiting for a few?
2. What makes trades late at full size today: failovers, retries on the guild banks, or slow machines?
3. What breaks first as the rate rises, and what does the loss of a zone of 66 nodes cost?
