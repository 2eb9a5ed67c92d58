# After new keys, a repeated first `recover` opens a sealed run (open)

Found by an independent test of recovery and archives.

**How it shows.** After new keys, the first `recover` exits 4 and asks for `--archive`. Its founder stops. The repeated command founds another successor, which drops the seals and retirements, though it names them. Those runs take new bytes.

**Cause.** `crates/cli/src/recover.rs` [recalls such orders](bug-recover-after-new-keys-opens-a-sealed-run.md) only in a cluster's first recovery, and counts successors that never opened too.

**No fix has been tried.** It needs proof that no earlier successor has opened.

**Test.** `scripts/repro/repeated-first-recover-opens-a-sealed-run` is expected to fail.
