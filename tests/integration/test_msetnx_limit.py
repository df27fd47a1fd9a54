"""MSETNX has the limits of MSET."""

import pytest
import redis


def test_msetnx_accepts_as_many_keys_as_mset(cluster):
    client = cluster.connect()
    keys = [f"{{many}}{index}" for index in range(100_001)]
    with pytest.raises(redis.ResponseError):
        client.msetnx(dict.fromkeys(keys, 1))
    assert client.msetnx(dict.fromkeys(keys[:50_001], 1))
