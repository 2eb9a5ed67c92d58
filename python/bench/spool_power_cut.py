"""Cuts the power of a spool's file system in mid-stream, and says how much is lost.

    python python/bench/spool_power_cut.py target/release/chunkcast

This needs root, a loop device, mkfs.ext4, and TMPDIR on a disk.
"""

import argparse
import fcntl
import os
import struct
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import cbor2
import zmq

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


@contextmanager
def mounted(image: Path, point: Path) -> Iterator[int]:
    subprocess.run(["mount", "--mkdir", "-o", "loop", image, point], check=True)
    handle = os.open(point, os.O_RDONLY)
    try:
        yield handle
    finally:
        os.close(handle)
        subprocess.run(["umount", point], check=True)


def cut(binary: str, folder: Path, messages: list[bytes], rate: int) -> tuple[int, float]:
    """How many messages were lost, and how many seconds before the cut the first was sent."""
    image, disk, sent_at = folder / "image", folder / "disk", []
    # These servers are never started, so every message is spooled.
    servers = [f"127.0.0.{host}:1" for host in (1, 2, 3)]
    configure = [binary, "configure", str(folder / "cluster"), *servers, "--unicast"]
    subprocess.run([*configure, "--mtu", "9000"], check=True, capture_output=True)
    eager = "lazy_itable_init=0,lazy_journal_init=0"
    subprocess.run(["mkfs.ext4", "-q", "-E", eager, image, "1G"], check=True, capture_output=True)
    with mounted(image, disk) as handle, zmq.Context() as context, context.socket(zmq.PUSH) as push:
        push.linger = 0
        address = f"tcp://127.0.0.1:{push.bind_to_random_port('tcp://127.0.0.1')}"
        line = [binary, "ingest", "dectris", address, "--run", "run", "--spool", str(disk)]
        line += ["--cluster", str(folder / "cluster/cluster.toml")]
        env = os.environ | {"XDG_STATE_HOME": str(folder)}
        with subprocess.Popen(line, env=env, stderr=subprocess.DEVNULL) as receiver:
            try:
                if not push.poll(20_000, zmq.POLLOUT):
                    raise SystemExit("the receiver did not connect")
                began = time.monotonic()
                for index, message in enumerate(messages):
                    time.sleep(max(0, began + index / rate - time.monotonic()))
                    push.send(message)
                    sent_at.append(time.monotonic())
                fcntl.ioctl(handle, EXT4_IOC_SHUTDOWN, WITHOUT_FLUSH)
            finally:
                receiver.kill()
    with mounted(image, disk):
        kept = {path.read_bytes().partition(b"\n")[2] for path in disk.rglob("*.message")}
    ages = [sent_at[-1] - at for it, at in zip(messages, sent_at, strict=True) if it not in kept]
    return len(ages), max(ages, default=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    for name, default in [("rate", 2000), ("bytes", 8192), ("seconds", 8), ("cuts", 5)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    head = {"type": "image", "series_id": 1, "series_unique_id": "X"}
    messages = [
        cbor2.dumps(head | {"image_id": index, "data": os.urandom(options.bytes)})
        for index in range(options.rate * options.seconds)
    ]
    for _ in range(options.cuts):
        with tempfile.TemporaryDirectory() as folder:
            lost, age = cut(options.binary, Path(folder), messages, options.rate)
        print(f"{lost} of {len(messages)} images were lost, the oldest after {age * 1000:.0f} ms")


if __name__ == "__main__":
    main()
