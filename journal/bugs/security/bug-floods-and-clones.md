# Answers could be reflected, one stranger could shut others out, and cloned machines repeat nonces

**Found by** an independent audit of the documents. By reading, a client with a key could have a server's answers sent to a third machine. A stranger who held two S3 forms, or flooded the metrics port, shut others out of those. A running virtual machine that is cloned repeats its nonces.

## Reflected answers

A datagram's header names the address for its answers. Now a server sends an address only a cookie, a keyed hash of it, until the cookie is echoed, and holds the answers back meanwhile (`server/src/process/cookies.rs`). So a third machine gets a small datagram for each question, and no answer.
That costs one round trip for each client and server, during which the first chunk is already being stored. Later writes cost one lookup for each datagram that the server sends. The simulator has no cookies, since they stand outside the cores.

QUIC lets three times the bytes received go to an address that is not proven. That was not chosen: it needs a count for each address, and still reflects small answers.

## Strangers

The metrics port and the gateway now close the oldest connection of the address that has most, in place of the oldest of all. One address gets two of the gateway's three turns for forms. A stranger with two addresses could still take all three, until [forms took their turn only after their signature was checked](bug-strangers-take-every-turn-for-forms.md).

## Clones

Open. A clone's memory is the original's, so it cannot know that its nonces are used elsewhere.

## Tests

`an_address_gets_one_cookie_for_each_question_until_it_echoes_its_own`, `a_flood_of_false_addresses_takes_bounded_memory_and_shuts_nobody_out` and `a_flood_from_one_address_closes_no_connection_of_another`. On real processes, `a_server_sends_a_third_address_nothing_but_a_cookie`. For the gateway, `test_a_stranger_at_one_address_shuts_no_other_address_out`.
