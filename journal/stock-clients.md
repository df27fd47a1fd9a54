# Stock clients resend by themselves

## Problem

Every reply of the front end was truthful, and three of them still gave an application a wrong result,
because of what its library did next. Each row is a test that fails at 34557e2.

| Input | Result at 34557e2 |
| --- | --- |
| go-redis's retry rule, `GET a`, `INCRBY e 100`, with the pair of `a` paused | `e` = 400, reported as one success |
| Three planned restarts under redis-py 7.4's defaults; under ioredis 6.2's | 4,338 acknowledged and 4,380 applied; 1,363 and 1,389 |
| A write that ends `-UNKNOWN`, and 600,000 commands behind it, sent before any read | The later ones applied, so the write could overtake them |

**Why no check found them.** The audit, the chaos tool and the fault tests use their own RESP client,
which never resends. The stock clients ran only against a healthy cluster, or with a token. The rolling
restart test never stopped the server that its client used. And the deepest pipeline in a fault test had
5,000 commands, which fit into the queue and the 150 ms of refusals after it.

## What each library does

I read the sources or manuals of seven libraries against each reply of ours;
[redis-clients.md](../docs/redis-clients.md) has the result. Only go-redis resends after an error reply,
and only after two of ours: `TRYAGAIN` with a text, and `ERR max number of clients reached`, before
which nothing has run. It judges a pipeline by its first reply. Debian 12 packages neither a current go-redis nor
Jedis, Lettuce or StackExchange.Redis, so a test applies go-redis's rule through our own client.

## `-TRYAGAIN`

| Option | Verdict |
| --- | --- |
| Refuse the rest of the pipeline after it | With key ordering the rest has already run, and RESP does not say where a pipeline ends |
| Another word | The interface fixes this one, and programs match it |
| `TRYAGAIN:` or a tab before the text | redis-py and most programs take the code up to the first space |
| Keep the text where nothing follows | The next segment of the pipeline may still be on the wire |
| **The bare word** | Chosen. go-redis matches the word and a space; every other parser gets the same code |

The cost: go-redis no longer retries a single refused command, and the reply names no cause.

Jedis gave up at 2 s, before the reply at 2.5 s, so its user never learned "not applied". The reply timeout is
now 1.7 s. Jedis times each read, so the late replies of a pipeline are in time too.

## The end of a pipeline

Both other bugs need to know that the client has read a reply. RESP cannot tell.

| After an `-UNKNOWN` write | Verdict |
| --- | --- |
| Close the connection at once | Exact, but redis-py and go-redis then resend the pipeline: duplicates instead of a wrong order |
| Refuse until the input is idle, or the client has kept reading for a while (f7f5232) | Wrong in 1 of 2,000 seeds: a partition stalled the pipeline between two commands |
| Refuse until the write has an outcome | Exact. But while one pair is lost, every connection that wrote to it once stays useless for all keys |
| A deadline in the request, on the node's clock | Would cost no connection and help native clients too, but rests on clock rates. Not built |
| **Refuse writes until it has an outcome, and close a connection that this blocks** (2b0b80e) | Chosen |

I first shipped the second row and documented its limit, because I took every exact rule for too costly. The
simulator met that limit within minutes. Now the client library keeps the timed-out request alive, without new
attempts, and tells the connection when it has its answer. The idle test remains, but only chooses when reads of
other keys resume and when to close.

The cost falls on a client that got `-UNKNOWN` during a lasting outage and then writes a healthy key on the same
connection. It gets `-TRYAGAIN` for 0.4 s, and must reconnect. Resending the same write never closes it.

A stop uses the idle test too before it closes. I first meant to close at once behind the last started
command, which lets a client resend the next one unnoticed. But if that command is the second half of a
pipeline, the client resends the first half too. So everything gets a reply, and the price is some
`-TRYAGAIN` errors in the last 0.4 s.

A native client resolves a lost reply safely. The node still finishes its open requests, which saves
their callers the wait for a failover.
