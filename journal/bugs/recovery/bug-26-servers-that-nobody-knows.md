# `recover` did not wait for servers that no answering server knew

## How it showed

Three servers were added while the only other non-voter was off. After the voters' loss, `recover` said that 6 of 6 servers answered, and a chunk with three intact copies was `not-found`.

## Cause

The list of servers came from the cluster file and from the maps of those that answered.

## The first fix

No command can find such servers, so the operator is asked whenever there can be any.

- A server joins through a commit of three voters, whose own servers then save it in their maps. `recover` waits for every server that it knows of, so it misses one only if three have lost their disks.
  From three lost or empty servers on, the successor therefore stays shut until `recover --servers COUNT` confirms the count. `--yes` does not do that.
- At first it asked only if no table survived and fewer than three servers remembered the lost log. Three stale servers, or a stale table, got past that.
- The authority notes each server's key in `issued.txt`. While one of those servers is in no map and no cluster file, `--servers` does not count: it must be listed, or named in `--lost`.
- The runbook lists a new server in the cluster file before it starts.
- A server that reports late names the servers that it knows and the successor does not, and its report [counts only once](../security/bug-lies-to-a-successor.md) they have registered or the operator has named them.

## Cost

Most recoveries from lost machines need `--servers`. One that has lost only voters' folders does not.

## What seemed beyond any fix

1. The cluster has N servers. Some are off when the others are destroyed.
2. While those are off, three more servers join and take a chunk. They are off too when the others are destroyed, and no cluster file lists them.

The servers that return have the same disks in both, and the operator says N in both. In the first the log must open (D18), so in the second it opens without the chunk.
To let a server join only once every other has heard of it would stop growth whenever one is dead (D9).

Only the authority's folder tells the two apart. So this stays open if `recover` runs where that folder is not, or if an earlier release issued the keys and their files have left it.

## The second fix

That argument overlooked waiting for *most* servers. A server now takes copies only once its listing in [the catalogue](../../decisions/catalogue.md) is firm, so every majority knows of it. `--servers` is no longer needed.

## Test

`scripts/repro/recovery/recover-forgets-unlisted-servers`.
