# The packages for Python, Node and Go

Required tokens should cost an application no code, and a resend must follow rules that are easy to get wrong.

| Question | Choice | Rejected |
| --- | --- | --- |
| Who resends | The package. The library's own resends are off | The library's. After a hidden resend, the refusal of the second send would pass for that of both |
| What counts as an outcome | Only the reply of `EXEC` | Any `-TRYAGAIN`. One for `AUTH` or a queued command would start a new token while the old one may have applied |
| The form of a write | Always `MULTI` with `TXN.ID` | `TXN.RUN` for single commands: a second path to save three short commands |
| The token's bucket | That of the first key, by its tag | A random one, which costs a second round |
| The reads of `update` | One `MULTI` | Separate reads. A function that refuses the trade could have seen values that never coexisted |
| Go's library | redigo, which Debian has and which never resends | go-redis, which could not be tested |

Their speed was not measured. An independent test found [six faults](bugs/bug-token-lookups-and-packages.md).
