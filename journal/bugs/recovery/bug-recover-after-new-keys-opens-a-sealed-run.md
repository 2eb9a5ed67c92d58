# `recover` after new keys opens a sealed run

## How it showed

Found by an independent audit of the documents. The keys are replaced, and every voter's table is lost. After `recover`, a sealed run takes new chunks. By reading, a retired run whose copies a server still has comes back too.

## Cause

Servers keep the admin's signed orders, and the new authority cannot verify those that the old one's admin signed.

## First fix

A seal or a retirement that most servers have archived has come from the log, so `recover` has the successor recall it, as a table would have kept it.
It is not signed anew, since a thief may have made it up, and so it deletes no copy.

A retirement is only named if a server that has it also has a copy under it, which shows that it was never carried out. So is every order in [a cluster that was recovered before](bug-old-retirement-takes-a-later-evicted-run.md), since its name may have been free.
A run that was archived stays sealed, and must be archived again.

## Fix

A successor [inherits one catalogue](../../decisions/recovery-election.md), which no earlier log has freed a name of. An order in it holds if two servers have it, after any number of recoveries.
With no valid signature it deletes no copy.

## Test

`scripts/repro/recovery/recover-after-new-keys-opens-a-sealed-run`, `repeated-first-recover-opens-a-sealed-run`, and the table in `crates/cli/tests/hostile/inheritance.rs`.
