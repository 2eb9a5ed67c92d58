"""hangfs.py FOLDER MOUNT FLAG: passes all through, but answers nothing while FLAG exists.

While FLAG-reads exists, only reads hang. While FLAG-INODE exists, reads of that file give EIO.
"""

import errno
import os
import sys
import time

from fuse import FUSE, Operations

root, mount, flag = sys.argv[1:]


class Disk(Operations):
    def __call__(self, op, path, *args):
        while os.path.exists(flag) or op == "read" and os.path.exists(flag + "-reads"):
            time.sleep(0.05)
        return super().__call__(op, root + (path or ""), *args)

    def getattr(self, path, fh=None):
        s = os.fstat(fh) if fh else os.lstat(path)
        return {
            f"st_{k}": getattr(s, f"st_{k}")
            for k in "atime ctime mtime gid uid mode nlink size blocks ino".split()
        }

    def statfs(self, path):
        s = os.statvfs(root)
        return {
            f"f_{k}": getattr(s, f"f_{k}")
            for k in "bavail bfree blocks bsize favail ffree files frsize namemax".split()
        }

    def open(self, path, flags):
        return os.open(path, flags & ~os.O_DIRECT)

    def create(self, path, mode):
        return os.open(path, os.O_RDWR | os.O_CREAT, mode)

    def read(self, path, size, at, fh):
        if os.path.exists(f"{flag}-{os.fstat(fh).st_ino}"):
            raise OSError(errno.EIO, "a bad sector")
        return os.pread(fh, size, at)

    def write(self, path, data, at, fh):
        return os.pwrite(fh, data, at)

    def truncate(self, path, size, fh=None):
        os.truncate(fh or path, size)

    def release(self, path, fh):
        os.close(fh)

    def readdir(self, path, fh):
        return [".", "..", *os.listdir(path)]

    def rename(self, old, new):
        os.rename(old, root + new)

    def link(self, new, old):
        os.link(root + old, new)

    mkdir, rmdir, unlink, chmod = os.mkdir, os.rmdir, os.unlink, os.chmod


FUSE(Disk(), mount, foreground=True, use_ino=True, big_writes=True)
