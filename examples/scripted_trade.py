"""A deposit into a guild bank, with its rules on the server. Usage: scripted_trade.py URL COINS"""

import sys

import pairkv

DEPOSIT_SCRIPT = """
local bank = cjson.decode(redis.call('GET', KEYS[1]))
local player = cjson.decode(redis.call('GET', KEYS[2]))
local coins = tonumber(ARGV[1])
if coins <= 0 or player.coins < coins then
  return redis.error_reply('CHECKFAILED the player has ' .. player.coins .. ' coins')
end
bank.coins = bank.coins + coins
player.coins = player.coins - coins
redis.call('MSET', KEYS[1], cjson.encode(bank), KEYS[2], cjson.encode(player))
return bank.coins
"""

with pairkv.Client(sys.argv[1]) as client:
    # The most contended key comes first, because the token is stored with it.
    result = client.run_script(DEPOSIT_SCRIPT, ["guild:1", "player:1"], [int(sys.argv[2])])
    if result.outcome is pairkv.Outcome.COMMITTED:
        print(f"committed, the bank has {result.replies[0]} coins")
    else:
        print(result.message)
