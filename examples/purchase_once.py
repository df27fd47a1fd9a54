"""Credits a store's order once, however often the store reports it within 30 days.

Usage: purchase_once.py URL ORDER_ID ORDER_UNIX_TIME_MS
"""

import sys

import pairkv

RETENTION_SECONDS = 30 * 24 * 3600

url, order_id, order_time_ms = sys.argv[1:]
token = pairkv.Token(f"order:{order_id}", int(order_time_ms), RETENTION_SECONDS)
with pairkv.Client(url) as client:
    result = client.commit(("INCRBY", "gems:1", 100), token=token)
if result.outcome is pairkv.Outcome.COMMITTED:
    print(f"paid, gems {result.replies[0]}")
else:
    sys.exit(f"{result.outcome.value}: {result.message}")
