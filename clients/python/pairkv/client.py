"""Reads, transactions, updates and scripts over redis-py."""

import enum
import hashlib
import random
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

from .tokens import Argument, Token, create_token

Command = Sequence[Argument]
SOCKET_TIMEOUT_SECONDS = 5  # Above the server's reply timeout.
MIN_BACKOFF_SECONDS = 0.002
MAX_BACKOFF_SECONDS = 0.25
ISSUE_TIME_ERROR_PREFIX = "UNKNOWN the token"  # Too old, or in the future. No resend helps.


class Outcome(enum.Enum):
    COMMITTED = "committed"
    CHECK_FAILED = "check_failed"  # Not applied.
    CONFLICT = "conflict"  # Not applied, and final for its token.
    UNKNOWN = "unknown"  # It may have applied, or may still apply.


class TokenOutcome(enum.Enum):
    COMMITTED = "COMMITTED"
    FAILED = "FAILED"
    NOT_FOUND = "NOTFOUND"  # No send has ended so far. One may still apply.


@dataclass(frozen=True)
class Result:
    outcome: Outcome
    token: Token
    replies: Sequence[Any] = ()  # One for each command, or a script's one, if committed.
    message: str = ""


class CommandError(Exception):
    """The server refused a command, and no send of this call has applied."""


class UnavailableError(Exception):
    """A read got no answer within the timeout."""


def _iterate_sends(deadline: float) -> Iterator[None]:
    """Yields at once, and then after each backoff that ends before `deadline`."""
    yield
    max_delay = MIN_BACKOFF_SECONDS
    while time.monotonic() + (delay := random.uniform(0, max_delay)) < deadline:
        time.sleep(delay)
        yield
        max_delay = min(2 * max_delay, MAX_BACKOFF_SECONDS)


def _classify_error(error: redis.RedisError) -> Outcome | None:
    """Returns None for a refusal that a resend would not change."""
    if isinstance(error, redis.AuthenticationError | redis.DataError):
        return None
    if not isinstance(error, redis.ResponseError) or str(error).startswith("UNKNOWN"):
        return Outcome.UNKNOWN
    if isinstance(error, redis.exceptions.TryAgainError) or str(error).startswith("TRYAGAIN"):
        return Outcome.CONFLICT
    return Outcome.CHECK_FAILED if str(error).startswith("CHECKFAILED") else None


def _repeat_read(send: Callable[[], Any], deadline: float) -> Any:
    for _ in _iterate_sends(deadline):
        try:
            return send()
        except redis.RedisError as error:
            is_final = str(error).startswith(ISSUE_TIME_ERROR_PREFIX)
            if is_final or _classify_error(error) in (None, Outcome.CHECK_FAILED):
                raise CommandError(str(error)) from error
            last_error = error
    raise UnavailableError(str(last_error)) from last_error


def _set_up_connection(connection: Any) -> None:
    try:
        connection.on_connect()
        # Otherwise one call's unknown write would delay the next user's writes of other keys.
        connection.send_command("CLIENT", "ORDERING", "KEY")
        connection.read_response()
    except redis.ResponseError as error:
        # A -TRYAGAIN here must not pass for the outcome of a token.
        raise redis.ConnectionError(f"connecting: {error}") from error


class Client:
    """A pool of connections to a gateway or a node. Threads may share it."""

    def __init__(self, url: str, timeout_seconds: float = 10, **redis_options: Any) -> None:
        """No send of a call starts after `timeout_seconds`. redis-py gets the other arguments."""
        redis_options.setdefault("socket_timeout", SOCKET_TIMEOUT_SECONDS)
        # A hidden resend could make the refusal of one send pass for that of all.
        redis_options["retry"] = Retry(NoBackoff(), 0)
        redis_options["redis_connect_func"] = _set_up_connection
        self._redis = redis.Redis.from_url(url, **redis_options)
        self._redis.response_callbacks.clear()
        # A reply that is not text would raise an exception after its write has applied.
        if self._redis.connection_pool.connection_kwargs.get("decode_responses"):
            raise ValueError("decode_responses is not supported; replies are bytes")
        self._timeout_seconds = timeout_seconds

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._redis.connection_pool.disconnect()

    def read(self, *commands: Command) -> list[Any]:
        """Returns the replies of `commands`, which see one instant."""
        return self._read_block(commands, self._get_deadline())

    def commit(self, *commands: Command, token: Token | None = None) -> Result:
        """Applies all of `commands` or none. Without `token`, a conflict is retried."""
        return self._commit_block(commands, token, self._get_deadline())

    def update(
        self,
        keys: Sequence[Argument],
        compute_writes: Callable[[list[Any]], Mapping[Argument, Argument | None]],
    ) -> Result:
        """Commits what `compute_writes` returns for the values of `keys`, if they are unchanged.

        None is an absent value, or a deletion. The function runs again after a change.
        """
        deadline = self._get_deadline()
        for _ in _iterate_sends(deadline):
            records = self._read_block([("GETV", key) for key in keys], deadline)
            writes = compute_writes([value for value, _ in records])
            commands: list[Command] = [
                ("CHECK", key, "VERSION", version)
                for key, (_, version) in zip(keys, records, strict=True)
            ]
            commands += [
                ("DEL", key) if value is None else ("SET", key, value, "KEEPTTL")
                for key, value in writes.items()
            ]
            result = self._commit_block(commands, None, deadline)
            if result.outcome is not Outcome.CHECK_FAILED:
                return replace(result, replies=())
        return replace(result, outcome=Outcome.CONFLICT)

    def run_script(
        self,
        source: str,
        keys: Sequence[Argument],
        arguments: Sequence[Argument] = (),
        token: Token | None = None,
    ) -> Result:
        """Runs the Lua `source` on the server. It applies all of its writes to `keys`, or none."""
        digest = hashlib.sha1(source.encode(), usedforsecurity=False).hexdigest()

        def send(send_token: Token) -> list[Any]:
            prefix = ("TXN.RUN", *send_token.list_arguments())
            suffix = (len(keys), *keys, *arguments)
            try:
                return [self._redis.execute_command(*prefix, "EVALSHA", digest, *suffix)]
            except redis.exceptions.NoScriptError:
                return [self._redis.execute_command(*prefix, "EVAL", source, *suffix)]

        return self._commit_write(send, keys[0] if keys else b"", token, self._get_deadline())

    def get_outcome(self, token: Token) -> TokenOutcome:
        """Says how the write of `token` has ended, without sending it."""
        return self._read_outcome(token, self._get_deadline())

    def _read_outcome(self, token: Token, deadline: float) -> TokenOutcome:
        command = ("TXN.RESULT", *token.list_arguments())
        reply = _repeat_read(lambda: self._redis.execute_command(*command), deadline)
        return TokenOutcome(reply.decode())

    def _get_deadline(self) -> float:
        return time.monotonic() + self._timeout_seconds

    def _send_block(self, commands: Sequence[Command]) -> list[Any]:
        pipeline = self._redis.pipeline(transaction=False)
        for command in [("MULTI",), *commands, ("EXEC",)]:
            pipeline.execute_command(*command)
        replies = pipeline.execute(raise_on_error=False)
        if not isinstance(replies[-1], redis.RedisError):
            return list(replies[-1])
        # Only the reply of EXEC is an outcome. An earlier error explains it.
        error = next(reply for reply in replies if isinstance(reply, redis.RedisError))
        if error is replies[-1] or _classify_error(replies[-1]) is not None:
            raise replies[-1]
        raise redis.ResponseError(f"{replies[-1]} {error}")

    def _read_block(self, commands: Sequence[Command], deadline: float) -> list[Any]:
        return list(_repeat_read(lambda: self._send_block(commands), deadline))

    def _commit_block(
        self, commands: Sequence[Command], token: Token | None, deadline: float
    ) -> Result:
        key = next((command[1] for command in commands if len(command) > 1), b"")

        def send(send_token: Token) -> list[Any]:
            return self._send_block([("TXN.ID", *send_token.list_arguments()), *commands])[1:]

        return self._commit_write(send, key, token, deadline)

    def _commit_write(
        self,
        send: Callable[[Token], list[Any]],
        key: Argument,
        token: Token | None,
        deadline: float,
    ) -> Result:
        """Without `token`, each conflict is retried with a new token in the bucket of `key`."""
        for _ in _iterate_sends(deadline):
            result = self._send_until_known(send, token or create_token(key), deadline)
            if result.outcome is not Outcome.CONFLICT or token is not None:
                break
        return result

    def _send_until_known(
        self, send: Callable[[Token], list[Any]], token: Token, deadline: float
    ) -> Result:
        for send_index, _ in enumerate(_iterate_sends(deadline)):
            try:
                return Result(Outcome.COMMITTED, token, send(token))
            except redis.RedisError as error:
                outcome = _classify_error(error)
                # The refusal of a resend says nothing about the earlier sends, but the token does.
                if outcome is None and (send_index == 0 or self._has_failed(token, deadline)):
                    raise CommandError(str(error)) from error
                result = Result(outcome or Outcome.UNKNOWN, token, message=str(error))
                if outcome is not Outcome.UNKNOWN or str(error).startswith(ISSUE_TIME_ERROR_PREFIX):
                    break
        return result

    def _has_failed(self, token: Token, deadline: float) -> bool:
        try:
            return self._read_outcome(token, deadline) is TokenOutcome.FAILED
        except (CommandError, UnavailableError):
            return False
