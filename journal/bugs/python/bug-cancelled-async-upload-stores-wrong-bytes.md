# A cancelled asyncio upload stored wrong bytes

**Found** by an independent test of the client libraries. After `wait_for` ran out, a retry from the same `BytesIO` bound 120 to 152 of its 200 MiB to the ID.

**Cause.** The cancelled call ran on, and both took pieces from one source. A cancelled download could likewise replace its path later.

**Fix.** Cancelling stops the call at its next wait, and returns only when it has ended and rewound its source. See [the routes that were removed](../../decisions/python-removes-routes.md).

**Test.** `test_a_cancelled_upload_lets_go_of_its_source` and `test_a_cancelled_download_leaves_its_path_alone`, in python/tests/test_retried_uploads.py.
