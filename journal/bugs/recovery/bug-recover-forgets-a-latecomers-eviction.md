# `--forget-evictions` forgot evictions that the admin had never seen

Suspected from reading the code, and then reproduced.

**How it showed.** After new keys, servers started while `recover --forget-evictions` ran. Only they knew of an eviction. The log opened, and that run was `not-found`.

**Cause.** The command takes a new census when servers start late, and applied the option to that too.

**Fix.** The option ends with the census in which it was used (`crates/cli/src/recover.rs`). A latecomer's eviction keeps the log shut, and the command names its place.

The test also showed that a voter looked for such an eviction's mark on its own thread, without having fetched the row. That failed an assertion in debug builds. It now fetches the marks with the page.

**Since then,** no eviction is known only to latecomers, because it waits for most servers in [the catalogue](../../decisions/catalogue.md).

**Test.** `scripts/repro/recovery/returning-servers-eviction-is-void`.
