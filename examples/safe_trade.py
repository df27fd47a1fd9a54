"""A guarded trade that applies at most once. Usage: safe_trade.py PORT TOKEN"""

import sys
import time

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

PRICE = 30
MAX_SEND_COUNT = 5
BALANCE_INDEX = 3


def send_trade(client: redis.Redis, token: str) -> int:
    """Send the transaction and return the buyer's new balance."""
    trade = client.pipeline(transaction=True)
    trade.execute_command("TXN.ID", token)
    trade.execute_command("CHECK", "wallet:1", "MIN", PRICE)
    trade.execute_command("HCHECK", "inventory:2", "sword", "MIN", 1)
    trade.decrby("wallet:1", PRICE)
    trade.incrby("wallet:2", PRICE)
    trade.hincrby("inventory:2", "sword", -1)
    trade.hincrby("inventory:1", "sword", 1)
    return int(trade.execute()[BALANCE_INDEX])


def main() -> int:
    # By default redis-py sends a command again after a connection error, whether it applied or not.
    no_resends = Retry(NoBackoff(), 0)
    client = redis.Redis("127.0.0.1", int(sys.argv[1]), socket_timeout=5, retry=no_resends)
    for send_index in range(MAX_SEND_COUNT):
        if send_index > 0:
            print("no definite answer, sending again", file=sys.stderr)
            time.sleep(0.1 * send_index)
        try:
            print(f"committed, balance {send_trade(client, sys.argv[2])}")
        except redis.RedisError as error:
            if str(error).startswith("CHECKFAILED"):
                print("check_failed")
                return 1
            # Any other error is about this send only; an earlier one may have applied.
            print(error, file=sys.stderr)
        else:
            return 0
    print("unknown")
    return 2


if __name__ == "__main__":
    sys.exit(main())
