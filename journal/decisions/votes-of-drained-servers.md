# When a drained server loses its vote

## The problem

A listing's disks meant both "may hold a chunk" and "votes". A drained server was struck off only when it was fenced, and that entry needed most of the old electorate.
So after half the hardware was replaced, no order ever became firm again, while `status` said `healthy`.

## The rule

The vote is a part of its own in a listing. The leader ends a draining server's vote while it runs, one server at a time, as an ordinary change of members. So successive majorities overlap as before.
It does so only if three electors remain, and most of them are in touch and have the last change. An entry that cannot become firm would hold up all later ones.
`drain --wait` waits while the server votes and those that stay would be no majority. The first catalogue gives drained members no vote.

## Options that were rejected

| Option | Why not |
|---|---|
| A draining listing never votes | It reinterprets saved catalogues. An entry that is firm on five drained servers and one other is then lost to three of the other five. |
| The drain's own listing ends the vote | With two of five servers dead, draining a third leaves two of four, and no order works until one returns. |
| Strike the running server off | It may still hold copies, and would list itself again. |
| Half the electors make an entry firm | It is safe against an election, and would free a cluster that is stuck with exactly half. But not one with more, and an election beside restored voters counts on a majority. |

A cluster that is stuck already gives its drained servers up with `recover --lost`, which loses nothing.

## Cost

One more entry for each drain, and one kind of entry in version 2.
