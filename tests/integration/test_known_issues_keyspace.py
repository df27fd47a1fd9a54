"""Open bugs of the commands that read all buckets. README.md lists them under "Known issues"."""

from known_issues import mark_known_issue, raise_on_symptom


@mark_known_issue("X19: the pages of a SCAN are no snapshot")
def test_scan_returns_no_part_of_a_transaction(cluster):
    client = cluster.connect()
    client.mset({f"old:{index}": 1 for index in range(1000)})
    cursor, keys = client.scan(0)
    client.pipeline().delete(*(f"old:{index}" for index in range(1000))).mset(
        {f"new:{index}": 1 for index in range(1000)}
    ).execute()
    while cursor != 0:
        cursor, page = client.scan(cursor)
        keys += page
    prefixes = {key[:3] for key in keys}
    raise_on_symptom(prefixes == {b"old", b"new"}, prefixes)
    assert len(prefixes) == 1
