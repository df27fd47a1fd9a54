# Unsafe defaults and gaps in operation

| ID | In 0.2.1 | Now |
| --- | --- | --- |
| S1 | A comment in a password file was a valid second password | Lines that start with `#`, `; ` or `// ` are ignored |
| S2 | Passwords crossed the network in clear text, and so did the traffic to etcd | Both need TLS or `--allow-insecure` beyond loopback |
| S3 | Prometheus held the admin password | `--metrics-password-file` |
| S4 | A stopping server ended a TLS stream without `close_notify` | It sends the alert, and then closes its side |
| R3 | `cluster restart` undid a drain that followed its interruption | The controller stores which drains end with a restart. A marker file, the first fix, covered only one host |
| R4 | A CPU quota paused nodes without a trace | The log and `status` name it |
| O | An etcd with authentication refused every request | A token, renewed when etcd refuses it |
| O | One cluster's controller hid the lack of another's | The alerts group by the label `cluster` |
| O | `status` was silent about both copies on one machine | A warning; `health` stays `ok` |

The tests are `test_security_defaults.py`, `test_status_warnings.py`, `test_etcd_requirements.py`,
`test_interrupted_restart.py` and `alerts_test.yml`.

## Choices

- **A password that starts with `#`** cannot be told from one that was commented out, so a file with only such a
  line is refused. `\#` escapes it, because the password of a Redis source or of etcd may not be ours to change.
  `//` needs a space after it, since base64 can start with it. A `#` inside a line stays part of the password.
- **The metrics password is no `Role`.** Roles are ordered, and the RESP port takes any role above `kNone` for the
  application's. A role below that would have opened every such comparison. Only one route knows this password.
- **Clients may still send a password without TLS.** Their server has had to accept that with `--allow-insecure`,
  so a second flag would protect nothing. etcd has no such flag, so the controller checks it.
- **S4 was narrower than it read.** The destructor already sent the alert, so `QUIT`, protocol errors and HTTP passed
  on 0.2.1. Only a half-close, as in a stop, shut the socket first.
- **A CPU limit is reported, not refused.** It costs failovers, never an answer, and some platforms require one. A quota
  that covers all of the process's cores cannot pause it alone, and is not reported. It is read once, at the start.
- **The etcd token is requested only after a refusal,** so authentication can be enabled under running controllers. It was
  tested with etcd 3.4.23; the runbook's `etcdutl` was not run, since no later release could be installed.

## Open

`admin drain --seeds`, or `--dir` on another host, cannot reach the marker, so the next `cluster restart` still undoes
that drain. The fix is a field in the controller's `NodeRecord` that names a drain's owner.
