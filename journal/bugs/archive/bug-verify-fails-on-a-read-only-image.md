# `archived verify` failed on a read-only image

Found by an independent test of what the code assumes of devices and services.

**How it showed.** On SquashFS it exited 4 with "Invalid argument".

**Cause.** Such a file system answers fsync with `EINVAL`.

**Fix.** That is excused on a mount that is read-only.

**Test.** `only_an_image_is_excused_from_fsync` has the rule. The real case needs root, and was run outside CI.
