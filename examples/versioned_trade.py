"""A trade between two JSON records, with the pairkv package. Usage: versioned_trade.py URL"""

import json
import sys

import pairkv

PRICE = 30


def trade_sword(values: list[bytes]) -> dict[bytes | str | int, str]:
    """Runs again if another write changes either record before the commit."""
    buyer, seller = map(json.loads, values)
    if buyer["coins"] < PRICE or "sword" not in seller["items"]:
        raise ValueError("the buyer lacks coins, or the seller the item")
    buyer["coins"] -= PRICE
    seller["coins"] += PRICE
    seller["items"].remove("sword")
    buyer["items"].append("sword")
    return {"player:1": json.dumps(buyer), "player:2": json.dumps(seller)}


with pairkv.Client(sys.argv[1]) as client:
    try:
        print(client.update(["player:1", "player:2"], trade_sword).outcome.value)
    except ValueError as error:
        print(error)
