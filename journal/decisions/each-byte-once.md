# Each byte once, with no multicast

## The problem

With no multicast a writer sent three copies: 3.04 bytes a byte, and 80 MB/s of `writer-bound.toml`'s 250. On 96 real machines the writers' links were [the limit](../runs/where-the-time-goes.md).

## The choice

The writer sends to the first of three keepers, and each passes the sealed datagrams on to the next. [The transport's page](../../docs/internals/transport.md#with-no-multicast) has the rules.
