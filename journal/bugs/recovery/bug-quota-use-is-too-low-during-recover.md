# `quota list` showed too little use during `recover`

Suspected from reading the code, and then reproduced.

**How it showed.** A run's holders were off during `recover`. Its full quota was listed as `ok`, with 0 bytes used.

**Cause.** The voter gave the bytes that had been reported so far as the use.

**Fix.** Each use says whether the log knows every chunk. If not, `quota list` shows "at least" and the state `unknown`, unless the quota is full already.

**Cost.** The reply has one more field.

**Test.** `scripts/repro/recovery/quota-use-is-too-low-during-recover`.
