# The probe for conditional writes missed uploads in parts

The probe of ec85ac3f tried only a whole upload. A file above 40 MiB goes in parts, and a server may ignore `If-None-Match` on the request that completes those.
Behind a proxy that made MinIO do so, a slow upload replaced the only copy of an evicted chunk.

The probe now tries both kinds, and all chunks go into packs unless both are refused.
`a_slow_upload_replaces_nothing_in_a_bucket_that_ignores_conditions_on_parts` failed before.
