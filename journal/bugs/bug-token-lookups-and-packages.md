# Six faults of token lookups and the client packages

An independent test found these before any release had them. Each in the table showed in three of three runs, and in no control.

| Trigger | Effect | Cause | Fix |
| --- | --- | --- | --- |
| `TXN.RESULT` of a token that got `-UNKNOWN`, a `SET`, and then the token's resend | The resend overwrote the `SET` | The connection took the lookup for the resend, and released the token's keys | A lookup releases nothing (`ALookupIsNoResend`) |
| The resend of an expired token | A quarter of the other calls on its key failed for 10 s | It stayed open although nothing can apply it, and the packages kept resending it | It is final on the server (`AnExpiredTokenBlocksNoOtherWrite`) and in the packages |
| The Node package with ioredis's `keyPrefix` | `update` lost writes, and a check passed twice | ioredis prefixes only the commands that it knows, so not `GETV` or `CHECK` | The option is refused |
| The Python package with `decode_responses` | An exception after a commit | A binary reply failed to decode | The option is refused |
| The Go package after a gateway's restart | One call took 7.5 s | One backoff for each of 64 closed idle connections | A failure discards the connections that were idle |

A sixth showed in three of eight runs: a paused pair delayed other Python threads' healthy writes by 1.9-3.5 s, on pooled
connections that had got `-UNKNOWN`. The pools now use `CLIENT ORDERING KEY`.

The common mistake in the packages was to pass every option of the underlying library through. The review of those
also showed that Node rounded integers above 2^53; they are now `bigint`s.
