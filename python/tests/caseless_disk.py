"""`caseless_disk.py BENEATH TOP` mounts a folder that keeps the case of names, but ignores it.

Like exFAT, it also allows no colon.
"""

import errno
import os
import sys

import fuse

BENEATH, TOP = sys.argv[1:]


def real(path):
    found = BENEATH
    for name in filter(None, path.split("/")):
        found += "/" + next((it for it in os.listdir(found) if it.lower() == name.lower()), name)
    return found


def allowed(path: str) -> str:
    if ":" in path:
        raise fuse.FuseOSError(errno.EINVAL)
    return real(path)


class Caseless(fuse.Operations):
    def getattr(self, path, _=None):
        status = os.lstat(real(path))
        return {it: getattr(status, it) for it in ("st_mode", "st_size", "st_nlink")}

    def readdir(self, path, _):
        return os.listdir(real(path))

    def mkdir(self, path, mode):
        os.mkdir(allowed(path), mode)

    def create(self, path, mode, _=None):
        return os.open(allowed(path), os.O_RDWR | os.O_CREAT | os.O_EXCL, mode)

    def open(self, path, flags):
        return os.open(real(path), flags & os.O_ACCMODE)

    def read(self, _, size, offset, file):
        return os.pread(file, size, offset)

    def write(self, _, data, offset, file):
        return os.pwrite(file, data, offset)

    def release(self, _, file):
        os.close(file)

    def rename(self, old, new):
        os.rename(real(old), allowed(new))

    def unlink(self, path):
        os.unlink(real(path))

    def chmod(self, path, mode):
        os.chmod(real(path), mode)


fuse.FUSE(Caseless(), TOP, foreground=True, nothreads=True)
