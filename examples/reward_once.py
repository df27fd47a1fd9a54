"""A reward that is paid once for good. Usage: reward_once.py PORT PLAYER REWARD

After an error, run it again at any time.
"""

import sys

import redis

AMOUNT = 50


def claim_reward(client: redis.Redis, player: str, reward: str) -> int | None:
    """Return the player's new balance, or None if `reward` was paid before."""
    claim = client.pipeline(transaction=True)
    # The token gives a resend the first reply, but it expires. The hash field does not.
    claim.execute_command("TXN.ID", f"reward:{player}:{reward}")
    claim.execute_command("HCHECK", f"rewards:{player}", reward, "ABSENT")
    claim.hset(f"rewards:{player}", reward, AMOUNT)
    claim.incrby(f"wallet:{player}", AMOUNT)
    try:
        return int(claim.execute()[-1])
    except redis.ResponseError as error:
        if str(error).startswith("CHECKFAILED"):
            return None
        raise


if __name__ == "__main__":
    port, player, reward = sys.argv[1:]
    balance = claim_reward(redis.Redis("127.0.0.1", int(port), socket_timeout=5), player, reward)
    print("paid before" if balance is None else f"paid, balance {balance}")
