# Telling a bucket from the gateway's name

**Problem.** A request with its bucket in the host's name [bound the wrong ID](../bugs/interfaces/bug-s3-bucket-in-the-hosts-name.md).
`PUT /scan1/0001` to `run-a.s3.example` is the same to the byte, signature included, whether the client's endpoint is `s3.example` or `run-a.s3.example`. So no rule that reads only the request is right for both.
Yet clients that use path style by a DNS name worked with no setting.

| Option | Verdict |
|---|---|
| `--domain`, and path style for all other names | The default still binds wrong IDs |
| `--domain`, and any other name is a bucket, as in `s3s`'s own `SingleDomain` | Binds wrong IDs for path-style clients |
| Take this machine's name and `localhost` as domains | A path-style client of `s3.HOSTNAME` would write to a bucket `s3` |
| **`--domain`, and refuse every other name with a dot** | Chosen. Never wrong, but every site that uses a DNS name must add the option |
| Learn names from requests whose style is evident, such as listings | A first upload is not evident, and gateways would differ |
| Refuse if the first label is a run | Misses a new run, and a run named `s3` would stop the gateway |
| `--domain`; with none, ask the DNS | Built, and last in bdf74079. It still bound wrong IDs |

**What failed.** We first asked the DNS, to spare those sites. A virtual-hosted client must resolve `BUCKET.ENDPOINT`, which takes a wildcard or a record beside the endpoint's own, and the gateway looked for both.
But a client never has to resolve its endpoint. If `run-a.s3.example` has a record and `s3.example` has none, every answer of the DNS is the same for both readings, and the wrong ID was bound for ever.
It also answered 503 while the DNS was down, and took a hundred lines and a dependency.

**Cost.** A path-style site with a dotted name is refused after the upgrade until it adds `--domain`. The error and the changelog say so. A refusal is mended in a minute, and a wrong ID never.
