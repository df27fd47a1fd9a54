"""Exercises whichever redis-py is installed. Usage: redis_py_client.py PORT PREFIX PROTOCOL"""

import sys

import redis


def main():
    port, prefix, protocol = sys.argv[1:]
    # Releases before 5 speak only RESP2 and have no such parameter.
    options = {"protocol": int(protocol)} if redis.VERSION[0] >= 5 else {}
    client = redis.Redis(host="127.0.0.1", port=int(port), client_name="test", **options)
    wallet, items = f"{prefix}:wallet", f"{prefix}:items"
    assert client.info()["cluster_enabled"] == 0
    assert client.client_info()["name"] == "test"
    assert "test" in [each["name"] for each in client.client_list()]
    assert client.command()["mset"]["step_count"] == 2
    assert client.set(wallet, 100, ex=100)
    assert client.ttl(wallet) > 0
    assert client.hset(items, mapping={"sword": 1}) == 1
    assert client.hgetall(items) == {b"sword": b"1"}
    assert dict(client.hscan_iter(items, match="s*")) == {b"sword": b"1"}
    assert client.pipeline().decrby(wallet, 30).hincrby(items, "sword").execute() == [70, 2]

    pipeline = client.pipeline(transaction=False).incr(wallet).incr(items).incr(wallet)
    first, error, last = pipeline.execute(raise_on_error=False)
    assert (first, type(error), last) == (71, redis.ResponseError, 72)

    balances = []

    def double_balance(transaction):
        balances.append(int(transaction.get(wallet)))
        if len(balances) == 1:
            client.incr(wallet)
        transaction.multi()
        transaction.set(wallet, 2 * balances[-1])

    client.transaction(double_balance, wallet)
    assert (balances, client.get(wallet)) == ([72, 73], b"146")
    assert sorted(client.scan_iter(f"{prefix}:*", count=1000)) == [items.encode(), wallet.encode()]
    print("passed")


if __name__ == "__main__":
    main()
