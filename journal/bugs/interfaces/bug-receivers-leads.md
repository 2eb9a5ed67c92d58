# Four flaws of the receiver that were found by reading

An independent test of 0.3.0 listed these as leads. None was shown on real processes before its fix.

| Flaw | Fix | Test |
|---|---|---|
| Without pings, a stop took a path that drops only large packets for a pause | It waits for the series' end. See [the rule for connections](../../decisions/receiver-keeps-its-connections.md) | `a_stop_without_pings_takes_no_silence_within_a_series_for_a_pause` |
| Messages that a quota refused went to the back of the queue, so freed room could go to all series and complete none | They keep their place | `a_message_that_a_quota_refuses_keeps_its_place` |
| Images that go backwards parted two V1 series only with `--shared` | They do for every receiver | `images_that_go_backwards_begin_another_series` |
| One late `end` of a retired series made the receiver exit 8, which stands for the whole prefix | That exit is gone. A late image makes its series incomplete, which is exit 3 | None |
