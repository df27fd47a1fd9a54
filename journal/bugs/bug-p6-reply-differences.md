# P6: replies differed from Redis where no difference was listed

**Found by** an independent comparison with Redis 7.0.15. The project's differential test generates only usual arguments.

| Command | Cause | Fix |
| --- | --- | --- |
| `GETEX absent EX 0`, `HSCAN absent 0 COUNT 0` | Redis looks up the key before it validates these | Outside `MULTI`, a read of the key decides between the error and the empty reply |
| `GETEX` with a repeated option | Only one was accepted | The last counts |
| Cursors `00`, `-1` and 2^64 - 1 | Parsed as a canonical signed integer | `strtoull`, as in Redis |
| `EXEC` with an argument | The block stayed open | `-EXECABORT` ends it |
| `CONFIG GET` in upper case | Case-sensitive | Ignores case |

Two accidents of Redis's matcher were not copied, and are now listed: `**` does not match an empty name there, and ranges
depend on whether the platform's `char` is signed.

**Cost.** Those two errors take a read.

**Test.** `test_the_reply_is_that_of_redis`; 12 of its cases fail at 22c595e, and those were checked against Redis 7.0.15.
`resp/unlisted_reply_differences` exits with 0.
