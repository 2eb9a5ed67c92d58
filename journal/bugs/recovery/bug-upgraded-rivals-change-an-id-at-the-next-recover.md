# Rivals that returned under an earlier release can still change an ID (open)

Found by an independent attempt to break the fixes for recovery.

**How it showed.** IDs were written again while their holders were declared lost, and those returned before the upgrade. After it, a `recover` with no table gave the IDs their first bytes.

**Cause.** A copy is [superseded](bug-frame-changes-its-bytes-at-the-next-recover.md) when it is reported. These were reported to a log that did not do so, and that no longer names their servers as outlived.

**Fix.** Open. No fix has been tried. `recover --force` from a sound table supersedes them, as one run of the script confirmed. `discard` removes them.

**Test.** `scripts/repro/upgraded-rivals-change-an-id-at-the-next-recover` is expected to fail. It needs an earlier release in `CHUNKCAST_OLD_BINARY`.
