# `recover` failed for an admin who may not read the keys folder

Found by an independent attempt to break the fixes for recovery.

**How it showed.** `recover --key FILE` exited 2.

**Cause.** The search for [servers that were issued keys](bug-26-servers-that-nobody-knows.md) allowed only for a missing folder.

**Fix.** It says that it cannot read the folder, and goes on.

**Test.** `scripts/repro/recovery/recover-needs-to-list-the-keys-folder`.
