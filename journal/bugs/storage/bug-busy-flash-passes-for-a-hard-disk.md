# Busy flash passed for a hard disk

**Found by** a test of damaged files, which failed now and then on a busy virtual disk.

**How it showed.** The store worked that disk in cycles until its next start. An independent test also saw a modelled hard disk pass for flash.

**Cause.** The probe took 32 slow syncs in a row for a hard disk, which is as little as 0.11 s, and one quick sync for flash. A virtual disk that syncs in 0.15 ms had spells of up to 9 slow syncs and 0.09 s beside four writers.

**Fix.** A disk is hard only if it stays slow for 2 s as well, and flash only after two quick syncs in a row. The setting `hard_disks` overrules the probe, and the test that failed now pins its class.

**Cost and limits.** A server with hard disks starts about 1.7 s later. Flash that is slow for the whole 2 s is still misjudged. The class does not change while a server runs, since it ranks the disks on which a copy is sought, and sizes the server's memory.

**Test.** `a_busy_spell_makes_no_hard_disk_and_a_quick_sync_no_flash` and `the_setting_overrules_the_disk`.
