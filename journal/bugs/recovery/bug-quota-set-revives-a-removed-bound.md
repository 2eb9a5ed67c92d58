# `quota set` brought back a bound that had just been removed

Found by reading, in an independent check of a record of clients' calls, and again by an independent test of the core.

**How it showed.** `quota remove` succeeded while another admin's `quota set` ran. The removed bound was then in force again, and refused a write. A bound that had been lowered came back likewise, and let a write pass. It would have stayed if that command had died.

**Cause.** To [outrank failed commands](../placement/bug-failed-quota-undoes-a-later-one.md), `set` first ordered the bound that it had read, under the next serial. That tied with the removal, and of equal serials the larger bound holds.

**Fix.** Both of a command's orders have its own bound (`crates/cli/src/quota.rs`).

**Cost.** A command that fails at its first order may take effect later, as one that fails at its second always could. Any later command outranks it.

**Test.** `a_command_that_is_overtaken_brings_no_former_bound_back`, and `scripts/repro/recovery/quota-set-revives-a-replaced-bound`, which depends on timing.
