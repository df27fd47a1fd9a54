"""Scripts must get the same replies from pairkv and from Valkey, including the text of errors."""

import random
import re
import shutil
import struct
from collections.abc import Iterator, Sequence
from typing import Any

import pytest
from backup_support import run_redis
from resp_support import Error, RespConnection
from test_resp_differential import READ_TEMPLATES, WRITE_TEMPLATES, expand_template

Servers = tuple[RespConnection, RespConnection]
Command = Sequence[Any]

# One script for each line.
SCRIPTS = r"""
return
return 3.99
return {-3.99, 2^53, 1e30, -1e30, 0/0, true, false, 'a\0b', nil, 'after nil'}
return true
return false
return {1, {2, {3, {}}}, x = 4}
return {KEYS, ARGV, #KEYS, #ARGV}
return {ok = 'fine'}
return {ok = 'two\r\nlines'}
return {err = 'MINE two\r\nlines'}
return {1, {err = 'nested error'}, {ok = 'nested'}}
return {err = 5, ok = 6, 7}
return {double = 1.5}
return {{double = 1e100}, {double = 1/0}, {double = -1/0}, {double = 3}, {double = 0.1}}
return {map = {a = {1, 2}}}
return {set = {a = true}}
return setmetatable({}, {__index = function() return 1 end})
return {function() end, cjson.null, coroutine.create(function() end)}
redis.setresp(3) return {true, false, 1}
redis.setresp(3) return {redis.call('GET', 'absent') == nil, redis.call('HGETALL', 'absent')}
redis.setresp(3) redis.call('HSET', 'h', 'f', 1) return redis.call('HGETALL', 'h')
redis.setresp(4)
return redis.error_reply('word')
return redis.error_reply('-CODE some text\r\n')
return redis.error_reply(1)
return redis.status_reply('PONG')
return {redis.sha1hex(''), redis.sha1hex('a\0b'), redis.sha1hex(12), server.sha1hex('x')}
return {redis.replicate_commands(), redis.LOG_WARNING, redis.log(redis.LOG_DEBUG, 'text')}
return {redis.call('SET', 's', 'x'), redis.call('TYPE', 's'), redis.call('MGET', 's', 'absent')}
return {type(redis.call('GET', 'absent')), #redis.call('TIME')}
return redis.call('INCR', 's')
return redis.pcall('INCR', 's')
return redis.pcall('HGET', 's', 'f').err
return {pcall(redis.call, 'INCR', 's')}
return {xpcall(function() redis.call('INCR', 's') end, function(e) return e.err end)}
return redis.call()
return redis.call('GET')
return redis.call('GET', {})
error('text')
error('text', 0)
error({err = 'MINE text'})
error({})
error(12)
error()
assert(false, 'text')
local x return x.y
return 1 +
return undefined
defined = 1
return {1 .. '', 1.5 .. '', 1e15 .. '', 2^53 .. '', 1/3 .. '', tostring(3.0), tostring(-0.0)}
return {tonumber('0x10'), tonumber(' 1e2 '), tonumber('z', 36), tonumber('') == nil, '10' + 5}
return {string.format('%5.2f %d %q %x %g', 1.005, 3.9, 'a\n"', 255, 1e20)}
return {unpack({1, 2, 3}, 2), select('#', unpack({}, 1, 3)), table.getn({1}), math.pow(2, 3)}
return {('ab'):rep(3), ('ab'):rep(0), ('ab'):rep(-1), ('abc'):sub(-2), ('abc'):byte(1, -1)}
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, 0) table.remove(t, 2) return t
local t = {'b', 'c', 'a'} table.sort(t, function(a, b) return a > b end) return table.concat(t, '-')
return table.sort({1, 'a'})
return table.insert({}, 1, 2, 3)
return {table.remove({}), table.remove({1, 2}, 7), table.remove({1, 2})}
return table.foreachi({5, 6}, function(i, v) if i == 2 then return v end end)
local f = coroutine.wrap(function(a) return coroutine.yield(a + 1) end) return {f(1), f(7)}
return loadstring('return 1 + ...')(2)
return tostring(setmetatable({}, {__tostring = function() return 'mine' end}))
math.randomseed(7) return {math.random(1000), math.random(5, 9), tostring(math.random())}
return math.random(0)
return {bit.band(255, 15), bit.bxor(-1, 5), bit.lshift(1, 31), bit.tohex(255, -4), bit.tobit(2^32)}
return cjson.encode({1, 'a/"\n\255', {x = {}}, true, cjson.null, 1e14, 1e15, 0.1, -0.0, 2^53})
return cjson.encode({[1] = 1, [3] = 3})
return cjson.encode({[1000] = 1})
return cjson.encode(0/0)
return cjson.encode({f = function() end})
return cjson.decode('[0, 007, -1, 1.5e3, 123456789012345678, 0x10, "\\u00e9\\ud83d\\ude00", null]')
return cjson.decode('{"a": {"b": [1, 2]}}').a.b
return cjson.decode('{"a": 1,}')
return cjson.decode('')
return cmsgpack.pack({1, 'a', {x = 1.5}, true, false, {}, {[2] = 1}}, nil, ('x'):rep(300))
local t = {} t[1] = t return cmsgpack.pack(t)
return {cmsgpack.unpack_one(cmsgpack.pack(1, 'a', 3), 1)}
return {cmsgpack.unpack_limit(cmsgpack.pack(1, 'a', 3), 2)}
return {cmsgpack.unpack_limit(cmsgpack.pack(1, 'a', 3), 5, 1)}
return cmsgpack.unpack_one('a', 2)
return {struct.unpack('Bc0s', struct.pack('Bc0s', 3, 'abc', 'de'))}
return {struct.unpack('>H', 'abcd', 3), struct.size('!4bi8c3')}
return struct.size('s')
return struct.pack('y', 1)
return struct.unpack('i', 'ab')
return {('hello world'):gsub('(o)', {o = '0'})}
return {('abc'):gsub('.', function(c) if c ~= 'b' then return c:byte() end end)}
return ('abc'):gsub('.', function() return {} end)
return {('a.b'):find('.', 1, true), ('a\0b'):find('\0b', 1, true), ('abc'):find('', 10)}
""".strip().splitlines()

PATTERN_ITEMS = [
    *"ab.()^$*+-?[]%1 ",
    *["%a", "%D", "%s", "%w", "%z", "%.", "%1", "%b()", "%bab", "%f[%w]", "%f[^a]", "()", "(a*)"],
    *["(.-)", "[a-c]", "[^a]", "[%d-]", "[]]", "[^]]", "[a-]", "[%]]"],
]
PATTERN_SCRIPT = """
local subject, pattern, replacement, start = unpack(ARGV)
local function list_matches()
  local matches = {}
  for first, second in subject:gmatch(pattern) do table.insert(matches, {first, second}) end
  return matches
end
return {{pcall(string.find, subject, pattern, start)}, {pcall(string.match, subject, pattern)},
        {pcall(string.gsub, subject, pattern, replacement)}, {pcall(list_matches)}}
"""
NUMBER_SCRIPT = """
local number = struct.unpack('d', ARGV[1])
return {number, tostring(number), cjson.encode(number),
        cmsgpack.pack(number), struct.pack('d', cmsgpack.unpack(cmsgpack.pack(number))),
        struct.pack('d', cjson.decode(cjson.encode({number}))[1])}
"""
STRUCT_ITEMS = [*"<>! xbBhHlLTiIfds", "!2", "i3", "I5", "i16", "c2", "Bc0"]
STRUCT_SCRIPT = """
local function show(is_ok, ...)
  local values = {...}
  for index, value in ipairs(values) do values[index] = tostring(value) end
  return values
end
return {show(pcall(struct.pack, ARGV[1], unpack(ARGV, 3))), show(pcall(struct.size, ARGV[1])),
        show(pcall(struct.unpack, ARGV[1], ARGV[2]))}
"""
MESSAGE_PACK_SCRIPT = "return {pcall(cmsgpack.unpack_limit, ARGV[1], 3)}"


@pytest.fixture
def servers(resp_port: int, base_port: int) -> Iterator[Servers]:
    if not shutil.which("valkey-server"):
        pytest.skip("valkey-server is not installed")
    with (
        run_redis("valkey-server", base_port),
        RespConnection(resp_port) as pairkv,
        RespConnection(base_port) as valkey,
    ):
        yield pairkv, valkey


def normalize_reply(reply: Any) -> Any:
    """Removes two parts of errors that Redis 7 and pairkv have, and Valkey 9 lacks."""
    if not isinstance(reply, Error):
        return reply
    return Error(re.sub(r"(?<=script: )[0-9a-f]{40}, | Please use EVAL\.$", "", reply.text))


def compare_replies(servers: Servers, commands: Sequence[Command]) -> list[Any]:
    actual, expected = (
        [normalize_reply(reply) for reply in server.run_pipeline(commands)] for server in servers
    )
    differences = [
        each for each in zip(commands, actual, expected, strict=True) if each[1] != each[2]
    ]
    assert not differences, "\n".join(
        f"{c}\n  pairkv: {a}\n  Valkey: {e}" for c, a, e in differences[:30]
    )
    return list(expected)


def count_errors(replies: Sequence[Any]) -> int:
    return sum(isinstance(reply, Error) for reply in replies)


@pytest.mark.parametrize("protocol", [2, 3])
def test_conversions_libraries_and_errors(servers: Servers, protocol: int) -> None:
    for server in servers:
        server.run_command("HELLO", protocol)
    compare_replies(servers, [("EVAL", each, 3, "s", "h", "absent", "a", "") for each in SCRIPTS])


def test_script_commands(servers: Servers) -> None:
    digest = "e0e1f9fabfc9d4800c877a703b823ac0578ff8db"
    lookups: list[Command] = [
        ("SCRIPT", "EXISTS", digest, "unknown"),
        ("EVALSHA", digest, 0),
        ("EVALSHA_RO", digest.upper(), 0),
    ]
    commands: list[Command] = [
        *[("SCRIPT", "FLUSH"), *lookups, ("SCRIPT", "LOAD", "return 1"), *lookups],
        *[("SCRIPT", "FLUSH", "ASYNC"), *lookups, ("EVAL_RO", "return 1", 0), *lookups],
        *[("SCRIPT", "LOAD", "return +"), ("EVAL", "", 0), ("EVAL", "return 1")],
        *[("EVAL", "return 1", count, "a") for count in (-1, 2, "x")],
        ("EVAL", "#!lua\n\nerror('line 3')", 0),
        ("EVAL_RO", "return redis.call('DEL', KEYS[1])", 1, "a"),
        ("EVAL", "#!lua flags=no-writes\nreturn redis.call('DEL', KEYS[1])", 1, "a"),
    ]
    assert compare_replies(servers, commands)[5:8] == [[1, 0], 1, 1]


def test_random_commands(servers: Servers) -> None:
    """Each command runs in a script that declares keys of several buckets."""
    generator = random.Random(1)
    keys = [f"random:{index}" for index in range(4)]
    ignored_names = {"PING", "ECHO", "EXEC", "DISCARD", "UNWATCH", "SELECT", "TTL", "PTTL"}
    templates = [
        each for each in WRITE_TEMPLATES + READ_TEMPLATES if each.split()[0] not in ignored_names
    ]
    # pairkv orders the fields of a hash, and has its own text for some errors of commands.
    script = """
        local reply = redis.pcall(unpack(ARGV))
        if type(reply) ~= 'table' then return reply end
        if reply.err then return reply.err:match('^%u+') end
        if ARGV[1] == 'HSCAN' then reply = reply[2] end
        if ('HSCAN HGETALL HKEYS HVALS '):find(ARGV[1] .. ' ') and #ARGV[1] > 4 then
          table.sort(reply)
        end
        return reply"""
    commands = [
        ("EVAL", script, len(keys), *keys, *expand_template(generator, keys, template))
        for template in generator.choices(templates, k=500)
    ]
    assert count_errors(compare_replies(servers, commands)) == 0


def test_random_patterns(servers: Servers) -> None:
    generator = random.Random(2)

    def draw_text(items: Sequence[str], max_count: int) -> str:
        return "".join(generator.choices(items, k=generator.randint(0, max_count)))

    commands = [
        (
            *("EVAL_RO", PATTERN_SCRIPT, 0, draw_text("aaabb1 ()]-\0", 10)),
            *(draw_text(PATTERN_ITEMS, 4), draw_text(["x", "%0", "%1", "%2", "%%", "%"], 2)),
            generator.randint(-4, 12),
        )
        for _ in range(1500)
    ]
    assert count_errors(compare_replies(servers, commands)) == 0


def test_random_numbers(servers: Servers) -> None:
    generator = random.Random(3)
    numbers = [
        sign * 2.0**bits + offset
        for sign in (1, -1)
        for bits in (0, 5, 7, 8, 15, 16, 31, 32)
        for offset in (-1, 0, 1)
    ]
    numbers += [
        float(f"{generator.randint(-(10**digits), 10**digits)}e{generator.randint(-25, 25)}")
        for digits in generator.choices(range(1, 12), k=300)
    ]
    commands = [("EVAL", NUMBER_SCRIPT, 0, struct.pack("d", each)) for each in numbers]
    assert count_errors(compare_replies(servers, commands)) == 0

    script = "redis.call('SET', KEYS[1], ARGV[1] + 0) return redis.call('GET', KEYS[1])"
    stores = [("EVAL", script, 1, "number", repr(each)) for each in numbers]
    actual_texts, expected_texts = (server.run_pipeline(stores) for server in servers)
    for number, actual, expected in zip(numbers, actual_texts, expected_texts, strict=True):
        assert float(actual) == number
        # Valkey's Grisu2 misses the shortest digits of some numbers, and then has 16 or 17.
        digit_count = len(expected.split(b"e")[0].replace(b".", b"").strip(b"-0"))
        assert actual == expected or (digit_count >= 16 and len(actual) < len(expected))


def test_random_binary_formats(servers: Servers) -> None:
    generator = random.Random(4)
    commands: list[Command] = []
    for _ in range(300):
        layout = "".join(generator.choices(STRUCT_ITEMS, k=generator.randint(1, 4)))
        data = bytes(generator.choices([0, 1, 2, 127, 200], k=generator.randint(0, 24)))
        values = generator.choices([0, 10, -10, 255, 70_000, -1.5, 2**40, 2**63], k=8)
        commands.append(("EVAL_RO", STRUCT_SCRIPT, 0, layout, data, *values))
        message = bytes(generator.choices([0, 0, 1, 2, generator.randint(0x90, 0xFF)], k=9))
        commands.append(
            ("EVAL_RO", MESSAGE_PACK_SCRIPT, 0, bytes([generator.randint(0x90, 0xFF)]) + message)
        )
    assert count_errors(compare_replies(servers, commands)) == 0
