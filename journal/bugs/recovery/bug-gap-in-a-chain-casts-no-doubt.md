# A lost pack hid the frames behind it, with no doubt

**Found by** a review of the known issues.

**How it showed.** All holders of a pack had gone back to old disks before a `recover`. The later frames were `not-found` until the command's report filled the gap, which it did unasked.

**Cause.** Every disk had reported, so the doubt had ended.

**Fix.** The log counts the reported packs of an open series that follow a free name. Such a series stays doubtful until a decision fills the gaps. A list of the missing names would overflow, since servers report in any order. The cost is that a series whose copying was interrupted, or in which an earlier release left a gap, needs a decision after a recovery. A plain chunk or a last pack that is lost in that way is still `not-found`.

**Test.** `a_pack_behind_a_free_name_keeps_its_series_doubtful_although_every_disk_has_reported`, and the case `old-disks-hide-later-frames`.
