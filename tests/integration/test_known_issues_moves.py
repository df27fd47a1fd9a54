"""Open failures of requests during planned moves."""

import concurrent.futures
import threading

from harness import fetch_path
from known_issues import mark_known_issue, raise_on_symptom


def list_epoch_image_counts(cluster):
    pages = [fetch_path(node["http_port"], "/metrics")[1] for node in cluster.nodes]
    return [line for page in pages for line in page.splitlines() if "epoch_images_sent" in line]


@mark_known_issue(
    "O10: delayed writes outrun a move whose target installs the image slowly",
    is_deterministic=False,
)
def test_no_request_waits_for_an_image_in_a_drain_under_full_load(start_cluster):
    cluster = start_cluster(
        "--controller-flag=--failure-timeout-ms=1000",
        "--controller-flag=--drain-slow-nodes=false",
        "--node-flag=--max-memory-bytes=2GB",
        node_count=3,
        bucket_count=1,
    )
    value = bytes(1 << 20)
    client = cluster.connect()
    for index in range(230):
        client.set(index, value)
    image_counts = list_epoch_image_counts(cluster)
    stop_event = threading.Event()

    def overwrite_key(index):
        while not stop_event.is_set():
            client.set(index, value)

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        writers = [executor.submit(overwrite_key, index) for index in range(8)]
        try:
            cluster.run("admin", "drain", cluster.locate_key("0")["backup"], "--timeout", 20)
        finally:
            stop_event.set()
    for writer in writers:
        writer.result()
    later_counts = list_epoch_image_counts(cluster)
    raise_on_symptom(later_counts != image_counts, later_counts)
