# The chunks of barred disks do not come back with them (open)

**Found by** an independent test of recovery. 3e015efd took these disks back.

**How it showed.** Three of five servers lost their second disks, and `recover --lost` named those. Every disk came back, and 25 of 600 acknowledged chunks stayed `unavailable`. So it is when five of seven servers are named. After `--adopt` such chunks are `not-found`.

**Cause.** When half the servers or more are named, their disks [are barred](../../decisions/catalogue.md), since they could hold an election of their own. The bar covers a disk's copies as well as its catalogue.

**Fix.** None has been tried. [Late copies](../../decisions/late-copies.md) count only on disks that are admitted, and `salvage` reads the others.

**Test.** `scripts/repro/recovery/barred-disks-never-return` is expected to fail.
