# Telling a bucket from the gateway's name

**Problem.** A request with its bucket in the host's name [bound the wrong ID](../bugs/interfaces/bug-s3-bucket-in-the-hosts-name.md).
`PUT /scan1/0001` to `run-a.s3.example` is the same to the byte, signature included, whether the client's endpoint is `s3.example` or `run-a.s3.example`. So no rule that reads only the request is right for both.
Yet clients that use path style by a DNS name worked with no setting, and should go on working.

| Option | Verdict |
|---|---|
| `--domain`, and path style for all other names | The default still binds wrong IDs |
| `--domain`, and any other name is a bucket, as in `s3s`'s own `SingleDomain` | Binds wrong IDs for path-style clients |
| Take this machine's name and `localhost` as domains | A path-style client of `s3.HOSTNAME` would write to a bucket `s3` |
| `--domain`, and refuse every other name with a dot | Never wrong, but stops every site that uses a DNS name |
| Learn names from requests whose style is evident, such as listings | A first upload is not evident, and gateways would differ |
| Refuse if the first label is a run | Misses a new run, and a run named `s3` would stop the gateway |
| **`--domain`; with none, ask the DNS** | Chosen |

**Choice.** A virtual-hosted client must resolve `BUCKET.ENDPOINT`. That takes a wildcard, or a record for the bucket beside the endpoint's own. The gateway looks for both: it resolves a random name beside the host's, and each shorter form of the host's.
If the name resolves and neither is found, it is path style, and is remembered. The DNS only ever leads to path style or a refusal, never to a bucket. It is asked only for signed requests, and never if `--domain` is given.

**Cost.** A path-style site needs `--domain` if its name is behind a wildcard, shares its address with a parent name, or does not resolve on the gateway's machine. The error says so.

**What it cannot see.** A bucket with a record of its own, under an endpoint that on the gateway's machine has no record or other addresses, looks like any gateway's name. Only the fourth option covers that.
