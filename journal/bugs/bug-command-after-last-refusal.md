# A command right after the last refusal was refused too

`test_a_pipeline_beyond_the_buffers_gets_all_its_replies` failed in two runs on busy cores: after all replies of a refused pipeline, a new `MGET` got `-TRYAGAIN`.

A timer ended the refusal one iteration after the last reply. If the gateway stalled right after that send, for example to unmap its buffer, the client's next command came first.
Busy loops on the same cores did not reproduce it in 48 runs. A preloaded `send` that sleeps 30 ms after a refusal did, in 3 of 4.

New input now first ends a refusal that has been answered. With the same sleep, 4 of 4 runs pass.
