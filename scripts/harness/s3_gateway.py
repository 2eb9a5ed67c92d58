"""S3 gateways and their clients on loopback, for the cases."""

import os
import re

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from cluster import Setup, within

KEY_ID, SECRET = "beamline", os.urandom(16).hex()


class Gateway:
    def __init__(self, cluster, *options, name="gateway", port=0):
        log = cluster.dir / f"{name}.log"
        before = len(log.read_text()) if log.exists() else 0
        command = cluster.command("s3", "--listen", f"{cluster.ip(200)}:{port}", *options)
        self.process = cluster.spawn(
            name, command, AWS_ACCESS_KEY_ID=KEY_ID, AWS_SECRET_ACCESS_KEY=SECRET
        )
        found = within(
            10, lambda: re.search(r"http://[\d.]+:(\d+)", log.read_text()[before:]), every=0.05
        )
        if not found:
            raise Setup("the gateway did not start")
        self.url, self.port = found[0], int(found[1])

    def client(self, key=(KEY_ID, SECRET), attempts=1, **config):
        config = Config(retries={"total_max_attempts": attempts}, proxies={}, **config)
        return boto3.session.Session().client(
            "s3",
            endpoint_url=self.url,
            region_name="us-east-1",
            config=config,
            aws_access_key_id=key[0],
            aws_secret_access_key=key[1],
        )


def start(cluster, *options, size=6):
    cluster.found(size)
    cluster.wait_until_healthy()
    return Gateway(cluster, *options)


def answer(call, *arguments, **named):
    """The status and code with which a call of boto3's ends, such as `200` or `403 Sealed`."""
    try:
        call(*arguments, **named)
        return "200"
    except Exception as error:
        error = error if isinstance(error, ClientError) else error.__context__
        if not isinstance(error, ClientError):
            raise
        return (
            f"{error.response['ResponseMetadata']['HTTPStatusCode']} "
            f"{error.response['Error']['Code']}"
        )
