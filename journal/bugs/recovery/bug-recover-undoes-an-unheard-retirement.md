# `recover` undid a retirement that no survivor had heard of

## How it showed

Found by an independent audit of the documents. A run is retired while a holder is off, and every disk that has the retirement is lost. After `recover`, the holder's chunks are read again, and the run takes writes.

## Cause

`retire` succeeds once the log has the order. A successor inherits only the orders of surviving tables and of servers that report.

## Fix

We first thought that none was possible within the cluster. The surviving disks are the same whether or not the run was retired, and if it was not, `recover` must bring its chunks back. The error keeps data.

| Option | Weakness |
|---|---|
| `retire` waits for every server | One dead server would keep all disks full |
| The admin's machine keeps the orders, and `recover` replays them | It cannot know that an earlier `recover`, run elsewhere, has freed the name. It would then delete new chunks |

Both miss a third: `retire` waits for *most* servers, and `recover` for most too. That is [the catalogue](../../decisions/catalogue.md). A retirement can now be undone only if half the servers have lost their disks,
and the authority has said so.

## Test

`scripts/repro/recovery/recover-undoes-an-unheard-retirement`.
