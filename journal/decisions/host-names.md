# Host names that are slow, gone or changed

## The problem

The cluster file was resolved once, in turn, and whole. So one dead name stopped every program, a slow name server cost 5 s for each server, and a running node never learned a new address. All three showed on real processes.
Cores do no I/O and know only addresses, and the log's map must hold real ones.

## Options

These were weighed by reading. Only the last was built.

| Option | Verdict |
|---|---|
| Leave out a server whose name fails | The order of `voters` numbers the seats and decides whose receipts count, so the list cannot shrink. A client that starts in an outage would never find anybody |
| Let the socket layer redirect a named server's first address to its newest | Ambiguous. If two servers swap addresses, a stream that the map meant for one goes to the other for ever |
| Give every core an input for new addresses | Three cores, the simulator and each tool would need it, and each would have to ask for lookups |
| **A stand-in address for each named server** | Chosen. It lies in 0.1.0.0/16 and holds the server's number. The socket layer opens it at whatever the name last stood for, and has the name looked up again |

Cores already tried the cluster file's address in turn with the map's. They now get stand-ins as the file's addresses, and need know nothing of names. A name is looked up only when it is dialled that way, so a calm cluster asks no name server.

## Waits

| Who | Waits for | Up to |
|---|---|---|
| Loading the file | All names | 0.5 s |
| A client's start | Most of the voters | Its timeout |
| A server | Its own name | The resolver's answer. It exits 4 without one |
| `init`, `doctor` | All names | The same |

My first plan had no wait in the client's start. But a writer says `no-majority` within 2 s, so with a resolver that takes 5 s every `put` would have failed.

## What is left

A library's first call can take twice its timeout if the name server is slower than that. A mistyped name is no longer an error of the file, and shows only in `doctor` and the servers' logs.
