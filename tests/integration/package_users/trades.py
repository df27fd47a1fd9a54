"""Checks each outcome, then trades until its input ends. Prints how many trades of each kind."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pairkv
from pairkv import Outcome, TokenOutcome

WORKER_COUNT = 4
MOVE_SCRIPT = "redis.call('DECRBY', KEYS[1], ARGV[1]) return redis.call('INCRBY', KEYS[2], ARGV[1])"
FAILING_SCRIPT = "redis.call('DEL', KEYS[1]) return redis.error_reply(ARGV[1])"
client = pairkv.Client(sys.argv[1], timeout_seconds=60)
is_done = threading.Event()

token = pairkv.Token("python:order", pairkv.create_token().issue_time_ms, 3600)
assert client.get_outcome(token) is TokenOutcome.NOT_FOUND
for _ in range(2):
    assert client.commit(("INCRBY", b"python:}\xff", 5), token=token).replies == [5]
assert client.get_outcome(token) is TokenOutcome.COMMITTED
failure = client.commit(("CHECK", "python:absent", "EXISTS"), ("DEL", b"python:}\xff"))
assert failure.outcome is Outcome.CHECK_FAILED
assert client.get_outcome(failure.token) is TokenOutcome.FAILED
assert client.read(("GET", b"python:}\xff"), ("GET", "python:absent")) == [b"5", None]
try:
    client.commit(("INCRBY", "python:absent"))
    sys.exit("a command without its argument was accepted")
except pairkv.CommandError as error:
    assert "wrong number of arguments" in str(error)
refusal = client.commit(
    ("DEL", "python:absent"), token=pairkv.Token("python:future", 4_000_000_000_000)
)
assert refusal.outcome is Outcome.UNKNOWN and "ahead" in refusal.message
try:
    pairkv.Client(f"{sys.argv[1]}?decode_responses=True")
    sys.exit("decode_responses was accepted")
except ValueError as error:
    assert "decode_responses" in str(error)

script_token = pairkv.create_token()
for _ in range(2):
    moved = client.run_script(MOVE_SCRIPT, ["python:from", "python:to"], [5], script_token)
    assert moved.replies == [5]
failure = client.run_script(FAILING_SCRIPT, ["python:to"], ["CHECKFAILED no coins"])
assert (failure.outcome, failure.message) == (Outcome.CHECK_FAILED, "CHECKFAILED no coins")
for url in sys.argv[1:]:
    try:
        pairkv.Client(url, 60).run_script(FAILING_SCRIPT, ["python:to"], ["BROKEN rule"])
        sys.exit("the error of a script was ignored")
    except pairkv.CommandError as error:
        assert str(error) == "BROKEN rule"
assert client.read(("GET", "python:to")) == [b"5"]


def move_coin(values):
    payer, payee = (int(value or 0) for value in values)
    return {"python:payer": payer - 1, "python:payee": payee + 1}


def run_worker(_):
    commit_count = 0
    while not is_done.is_set():
        trade = client.commit(("DECR", "python:buyer"), ("INCR", "python:seller"))
        update = client.update(["python:payer", "python:payee"], move_coin)
        assert trade.outcome is update.outcome is Outcome.COMMITTED, (trade, update)
        script = client.run_script(MOVE_SCRIPT, ["python:donor", "python:bank"], [1])
        assert script.outcome is Outcome.COMMITTED, script
        commit_count += 1
    return commit_count


with ThreadPoolExecutor(WORKER_COUNT) as executor:
    counts = executor.map(run_worker, range(WORKER_COUNT))
    sys.stdin.read()
    is_done.set()
    print(sum(counts))
