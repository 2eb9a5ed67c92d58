# A late copy of `drain --undo` ended a later drain

Found by an independent test of the core.

**How it showed.** A voter was paused with the request in its socket, and the command succeeded through another. The server was later drained, and called fit to stop. When the voter went on, the server took new copies again.

**Cause.** A client repeats a request on a new route, and the first copy stays alive. The order named no state that it replaces, so a late copy was a new order.

**Fix.** `Client::drain` sends `DrainAsOf`, which the log heeds only while the map has the version that it names. Every such order raises that version, even if it changes nothing. The client then reads the map, and orders again if another change came first.

**Cost.** A drain takes three requests in place of one. The wire and the log each have a new variant, which an earlier build cannot read. The plain `Drain` stays for old logs and the simulator.

**Test.** `a_late_copy_of_an_order_to_drain_undoes_no_later_one`, `of_two_orders_to_drain_for_one_map_only_the_first_counts` and `scripts/repro/placement/late-undo-revives-a-drained-server`.
