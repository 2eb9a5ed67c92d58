# How a slow S3 completion says that it has failed

## The problem

A completion reads its object back, which can outlast a client's timeout. So above 1 GiB its 200 goes out first, as Amazon's does, and an error can only follow in the body.
At Amazon that is rare. Here it was every conflict, seal and outage, and [clients that do not read the body lost files](../bugs/interfaces/bug-s3-late-failure-passes-for-stored.md).

## Options

| Option | Outcome |
|---|---|
| Never answer early | Not built. A client that times out cancels the completion, and its retry begins from nothing, so a large object could never be stored |
| End cleanly only for clients that are known to read the body | Not built. It rests on a list of names, and on what each of their versions does |
| Leave out the body's last chunk, and close | Not built. In HTTP/1.0, which a proxy may speak to the gateway, a close is how a whole answer ends |
| Send the error, and reset the connection | Chosen. The socket is set to reset from its start, so a gateway that is killed in mid-answer cannot end one cleanly either |

With a conflict in the middle of 1,030 MiB, s3fs-fuse 1.90 and 1.97, boto3, rclone 1.60, minio-py and Python's s3fs each failed.

## The cost

Clients that did read the body now report a broken connection in place of the reason, and repeat the completion first. So the gateway looks for a conflict before it answers: in the size, the condition, and the first and last chunk.
That costs one lookup for a new key, and two chunks' reads for a taken one. Only a conflict that lies wholly between those ends, a wrong checksum, or a seal, quota or outage in mid-completion still comes late.
