# Bugs: a large log, a slow etcd and its lost errors

| Fault | Cause | Fix | Why no check found it |
| --- | --- | --- | --- |
| 80,000 buckets cannot restart on etcd 3.4.16 | One range read returned the whole log, and that gateway fails above 4 MiB | Pages of 3 keys, since a value has up to 1 MiB, all at the first page's revision | The test with 8 MiB ran on 3.4.23, which has no such limit |
| No active controller while etcd's sync takes 700 ms | A request timed out after 1 s, and a leader counted as active only for 700 ms after a swap | The request timeout doubles once every member has timed out. The head carries the swap duration, which extends the takeover timeout | The simulated store was either fast or unavailable |
| A quota alarm reads as a timeout | The gateway ends an error with an HTTP trailer, on which cpp-httplib 0.11 drops the response | The status and the body are taken from callbacks | No test provoked an error reply |

A page size that adapts would need fewer requests at a restart, but must recognize the gateway's error.
Three keys need no such rule. The head stores the shorter of the last two swap durations, so that one
pause does not delay a later takeover.

The paging is tested through a proxy with the limit of 3.4.16, not against that release.
