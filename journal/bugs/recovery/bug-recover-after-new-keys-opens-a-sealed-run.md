# `recover` after new keys opens a sealed run (open)

## How it showed

Found by an independent audit of the documents. The keys are replaced, and every voter's table is lost. After `recover`, a sealed run takes new chunks. By reading, a retired run whose copies a server still has comes back too.

## Cause

Servers keep the admin's signed orders, and the new authority cannot verify those that the old one's admin signed.

## Fix

Open. No fix has been tried.

## Test

`scripts/repro/recover-after-new-keys-opens-a-sealed-run` is expected to fail.
