# A disk with no name was never found again, or took its siblings with it

**Found by** an independent test of upgrades, and the simulator (disasters 703042 and 706544).

**How it showed.** A server that was off during the upgrade reported its disk to a successor, which went on calling it missing. And `--lost server:N/disk:1` barred that server's other unnamed disks too.

**Cause.** Such a disk goes by its incarnation, which a successor replaces. An order named it by the name 0.

**Fix.** The log remembers the old incarnation from the registration until the disk has a name. An order names an unnamed disk by its incarnation.

**Test.** `a_disk_that_was_listed_with_no_name_is_known_by_its_old_incarnation` and `giving_up_one_unnamed_disk_bars_no_other`.
