#!/usr/bin/env python3
"""Prints how large writes to one file delay synced writes of one block to another file.

No store can isolate its small commits better than this on the same device.
"""

import argparse
import mmap
import multiprocessing
import os
import tempfile
import time
from pathlib import Path

BLOCK_BYTES = 4096
FILE_BYTES = 64 << 20
SMALL_WRITE_INTERVAL_SECONDS = 0.002


def write_blocks(
    path: Path, write_bytes: int, sync_flag: int, interval: float, duration: float
) -> list[float]:
    """Overwrites `path`, starting a write every `interval` seconds. Returns sorted times in ms."""
    descriptor = os.open(path, os.O_WRONLY | os.O_DIRECT | sync_flag)
    content = mmap.mmap(-1, write_bytes)
    content.write(os.urandom(write_bytes))
    latencies: list[float] = []
    deadline = time.monotonic() + duration
    while (start_time := time.monotonic()) < deadline:
        os.pwrite(descriptor, content, len(latencies) * write_bytes % FILE_BYTES)
        elapsed = time.monotonic() - start_time
        latencies.append(elapsed * 1000)
        time.sleep(max(interval - elapsed, 0))
    os.close(descriptor)
    return sorted(latencies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--data-directory", type=Path, help="parent of the temporary files")
    parser.add_argument("--write-kib", type=int, nargs="+", default=[0, 4096, 1024, 256, 64])
    parser.add_argument("--mb-per-second", type=float, default=400, help="of the large writes")
    parser.add_argument("--no-sync", action="store_true", help="large writes without O_DSYNC")
    parser.add_argument("--duration", type=float, default=2, help="seconds for each size")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.data_directory) as directory:
        small_path, large_path = Path(directory, "small"), Path(directory, "large")
        for path in (small_path, large_path):
            with path.open("wb") as file:
                file.write(bytes(FILE_BYTES))
                os.fsync(file.fileno())
        for write_kib in options.write_kib:
            loads = [(small_path, BLOCK_BYTES, os.O_DSYNC, SMALL_WRITE_INTERVAL_SECONDS)]
            if write_bytes := write_kib << 10:
                interval = write_bytes / options.mb_per_second / 1e6
                sync_flag = 0 if options.no_sync else os.O_DSYNC
                loads.append((large_path, write_bytes, sync_flag, interval))
            with multiprocessing.Pool(len(loads)) as pool:
                small, *large = pool.starmap(
                    write_blocks, [(*load, options.duration) for load in loads]
                )
            rate = sum(map(len, large)) * write_bytes / options.duration / 1e6
            print(
                f"{write_kib} KiB at {rate:.0f} MB/s: small p50/p99",
                f"{small[len(small) // 2]:.2f}/{small[len(small) * 99 // 100]:.2f} ms",
                flush=True,
            )


if __name__ == "__main__":
    main()
