"""An S3 gateway with a file of access keys, for the cases."""

import os
import socket

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from cluster import Setup, within

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
PORT = 27020


def start_gateway(cluster, access_keys):
    address = cluster.ip(0), PORT
    gateway = cluster.spawn(
        "gateway",
        cluster.command("s3", "--listen", "{}:{}".format(*address), "--access-keys", access_keys),
    )

    def listens():
        with socket.socket() as probe:
            return probe.connect_ex(address) == 0

    if not within(10, lambda: gateway.poll() is not None or listens()):
        raise Setup("the gateway did not start")
    return gateway, address


def s3_client(address, id, secret, **config):
    config = Config(
        retries={"total_max_attempts": 1}, s3={"addressing_style": "path"}, proxies={}, **config
    )
    session = boto3.Session(id, secret, region_name="us-east-1")
    return session.client("s3", endpoint_url="http://{}:{}".format(*address), config=config)


def answer(call, **arguments):
    """The HTTP status, or the name of the error."""
    try:
        return call(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return (
            f"{error.response['ResponseMetadata']['HTTPStatusCode']} "
            f"{error.response['Error']['Code']}"
        )
    except BotoCoreError as error:
        return type(error).__name__
