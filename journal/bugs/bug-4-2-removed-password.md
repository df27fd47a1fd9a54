# 4.2: a removed password kept its role

**Found by** the developers, as a limit of [password rotation](../password-rotation.md).

**How it showed.** After the last step of a rotation, a connection that had presented the old password could still read and write,
until a restart. `cluster reload` did not reach gateways, which went on accepting that password.

**Cause.** The role was decided once, at `AUTH` or at the handshake. A cluster directory did not know its gateways.

**Fix.** A reload checks the password of every open connection again.

- A native channel asks its dialer for the current password, and closes after a wrong one, or after 5 s without one. So nodes,
  controllers and gateways keep their channels. A dialer of 0.2.0 refuses the question, and dials again.
- A RESP connection is treated as in a stop: its commands get `-TRYAGAIN`, and it is
  [closed without causing a resend](bug-w4-close-repeats-writes.md). A valid `AUTH` before the close keeps it.
- A gateway with `--dir` and passwords writes its process ID into that directory.

**Rejected.** Closing the native channels would break every link of the cluster at once. `-NOAUTH` is a connection error to redis-py,
which then resends the applied part of its pipeline.

**Cost.** A client that skips the documented update after the second step now fails at the third, and not at its next reconnect. A native
client keeps a removed password's role for up to 5 s.

**Tests.** The four cases of `test_password_revocation.py` failed before. `test_every_password_rotates_without_a_failed_request` had kept its
clients on the old password. It now updates them, and also requires that the gateway loses no channel. One rotation of the application
password under load, with a gateway of 0.2.0, had no failed request.
