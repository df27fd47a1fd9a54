# C10: etcd's certificate and the configuration failed open

**Found by** an independent test of the guards against bad input.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A controller accepted three certificates that did not name etcd's address | cpp-httplib's own check | OpenSSL verifies the host too, through `RequireCertificateHost`. The `cluster` commands' HTTP client had the same mistake |
| `--etcd http://...` with the TLS flags connected in clear text | The scheme overrode the flags | It is refused |
| A directory as `--config` started a server with the defaults | `ReadTextFile` ignored read errors | It returns them. It also stops at the first NUL byte |
| A password file as `--config` was printed up to its `=` | The message quoted an unknown name | A name is quoted only if a space precedes the `=` |
| Errors in flags had exit code 1, so systemd restarted the process forever | Every status mapped to 1 | `MarkUsageError` |

A pattern for names, such as `[a-z-]+`, would still print the first half of `secret=word`.

**Cost.** A certificate of etcd that has its address only as the common name must be reissued. An unknown
name in `name=value` is reported by its line number alone.

**Tests.** `test_configuration_errors.py`; both original cases pass. Of 27 variants of a configuration
file and 10 of a password file (encodings, line ends, spacing), each gave the same result or a message
that names the cause. An empty configuration file is still valid, and sets nothing.
