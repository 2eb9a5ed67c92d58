# Hard disks, and many disks in a server

The design is in [storage.md](../../docs/internals/storage.md#hard-disks).
