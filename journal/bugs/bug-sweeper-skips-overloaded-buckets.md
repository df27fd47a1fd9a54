# Keys did not expire in a bucket whose log-only backup had too many entries

An independent test of transactions suspected it from the code. The sweeper skipped every bucket that refused requests, so such a bucket could not shrink.
It now skips only those whose link or disk is overloaded. Tokens still outlast that time, because nobody can replay them meanwhile.

`ExpirySweepScenario` kept 31 expired keys before, and keeps none now.
