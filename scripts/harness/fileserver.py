"""A file server behind a FUSE mount that caches, with a file that is finished just after its first reading."""

import errno
import os
import struct
import sys
import threading

from cluster import Bug, Setup, libc, outcome, within

LOOKUP, FORGET, GETATTR, OPEN, READ, STATFS, RELEASE, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 1, 2, 3, 14, 15, 17, 18, 25, 26, 36, 42
ROOT, FILE, KEEP_CACHE, BAD_INPUT = 1, 2, 2, 2
HALF, WHOLE = b"half" + bytes(14), b"half, and the rest"
READER = """
import mmap, signal, sys
with open(sys.argv[1], "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
print("mapped", mapping[:], flush=True)
signal.pause()
"""


def map_for_reading(cluster, path):
    reader = cluster.spawn("reader", [sys.executable, "-c", READER, path])
    if not within(60, lambda: (cluster.dir / "reader.log").read_text().startswith("mapped")):
        raise Setup("the reader did not map the file")
    return reader


def serve(device, refuses_direct=False):
    """Every name is one file, which is finished just after its first reading."""
    content = HALF
    while True:
        request = os.read(device, 1 << 21)
        _, operation, number, node = struct.unpack_from("<IIQQ", request)
        node = FILE if operation == LOOKUP else node
        mode = 0o40755 if node == ROOT else 0o100644
        attributes = struct.pack("<6Q10I", node, len(content), *[0] * 7, mode, 1, 0, 0, 0, 4096, 0)
        answers = {
            INIT: struct.pack("<4I2HI", 7, 22, 65536, 0, 1, 1, 65536),
            LOOKUP: struct.pack("<Q32x", FILE) + attributes,
            GETATTR: bytes(16) + attributes,
            OPEN: struct.pack("<QII", 0, KEEP_CACHE, 0),
            STATFS: bytes(80),
            RELEASE: b"",
            FLUSH: b"",
        }
        if operation == READ:
            offset, size = struct.unpack_from("<QI", request, 48)
            answers[READ], content = content[offset : offset + size], WHOLE
        if operation not in (FORGET, BATCH_FORGET, INTERRUPT):
            error, answer = 0 if operation in answers else -errno.ENOSYS, answers.get(operation, b"")
            if operation == READ and refuses_direct and struct.unpack_from("<I", request, 72)[0] & os.O_DIRECT:
                error, answer = -errno.EINVAL, b""
            os.write(device, struct.pack("<IiQ", 16 + len(answer), error, number) + answer)


def put_while_it_is_filled(cluster, prepare=lambda path: None, refuses_direct=False):
    """`prepare` gets the file's path before `put` does."""
    cluster.found(3)
    cluster.wait_until_healthy()
    cluster.unshare_mounts()
    folder, device = cluster.folder("remote", []), os.open("/dev/fuse", os.O_RDWR)
    if libc.mount(b"chunkcast-repro", bytes(folder), b"fuse", 0, f"fd={device},rootmode=40000,user_id=0,group_id=0".encode()):
        raise Setup("cannot mount a FUSE file system")
    cluster.mounts.append(folder)
    threading.excepthook = lambda _: None  # The last read fails, when the folder is unmounted.
    threading.Thread(target=serve, args=(device, refuses_direct), daemon=True).start()
    reader = prepare(folder / "movie")
    put = cluster.cli("put", "movie", folder / "movie", "--timeout", 60)
    if refuses_direct and put.returncode == BAD_INPUT and b"no direct reads" in put.stderr:
        reader.kill()
        reader.wait()
        put = cluster.cli("put", "movie", folder / "movie", "--timeout", 60)
    if put.returncode == BAD_INPUT and b"changed while it was read" in put.stderr:
        cluster.must("put", "movie", folder / "movie")
    elif put.returncode:
        raise Setup(f"put: {outcome(put)}")
    if cluster.must("get", "movie") != WHOLE:
        raise Bug("half of the file is stored for ever")
    return f"the first put gave {outcome(put)}, and the whole file is stored"
