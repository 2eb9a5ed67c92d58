# A corrupt inode left a voter silent

**Found by** an independent test of the log.

**How it showed.** After a power cut, ext4 answered `EUCLEAN` for a file in one voter's folder. The others waited for that voter, and no write was taken.

**Cause.** Only `EIO` counted as damage.

**Fix.** `EUCLEAN` and `EBADMSG` count too, for voters and stores alike.

**Test.** `a_file_systems_own_corruption_counts_as_damage_and_a_shortage_does_not` in crates/disk/tests/errors.rs.
