# Tests assumed that small chunks lie on every server

Found by reading, and then by counting placements. Several tests of archives write 100 or 200 small chunks at once, and need some of them on a given server, or some to outlast a loss.

Such chunks share a few transfers, and so their holders. Of 150 runs of 100 chunks on six servers, five left the last server with none. Of 150 runs of 200 on nine, two lost every chunk.

`archives::store` now gives each of 100 to 250 chunks a transfer of its own. In 300 runs, no server had fewer than 11.
`lose` also waits until only the holders have the chunk, since a spare copy would bring it back.
