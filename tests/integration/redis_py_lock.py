"""Uses redis-py's Lock, which releases and extends with scripts. Usage: redis_py_lock.py PORT"""

import sys
from concurrent.futures import ThreadPoolExecutor

import redis

WORKER_COUNT = 4
INCREMENT_COUNT = 10
client = redis.Redis("127.0.0.1", int(sys.argv[1]))
client.script_flush()
client.set("free:locked-count", 0)

lock = client.lock("free:lock", timeout=600)
assert lock.acquire() and not client.lock("free:lock").acquire(blocking=False)
assert lock.extend(6000) and client.ttl("free:lock") > 6000
assert lock.reacquire() and client.ttl("free:lock") <= 600
client.set("free:lock", "another owner")
try:
    lock.release()
    sys.exit("the lock of another owner was released")
except redis.exceptions.LockNotOwnedError:
    assert client.delete("free:lock") == 1


def increment_under_lock(_: int) -> None:
    for _ in range(INCREMENT_COUNT):
        with client.lock("free:lock", timeout=600, sleep=0.005):
            client.set("free:locked-count", int(client.get("free:locked-count") or 0) + 1)


with ThreadPoolExecutor(WORKER_COUNT) as executor:
    list(executor.map(increment_under_lock, range(WORKER_COUNT)))
assert int(client.get("free:locked-count") or 0) == WORKER_COUNT * INCREMENT_COUNT
