"""Runs Diamond's simulator of an EIGER2 16M, and takes one series with it.

Start `chunkcast ingest dectris tcp://127.0.0.1:31001 --run PREFIX` first. This needs
`pip install tickit-devices 'cbor2<6' 'graphql-core<3.3'`.
"""

import argparse
import http.client
import json
import subprocess
import sys
import tempfile
import time
from contextlib import closing

# The simulator would listen on every interface unless it were told otherwise.
CONFIG = """
- type: tickit_devices.eiger.Eiger
  name: eiger
  inputs: {{}}
  host: 127.0.0.1
  port: {control}
  stream_legacy_port: {legacy}
  stream_cbor_port: {stream}
"""
# The simulator also connects its socket to itself, and that connection can swallow every second
# message. This starts it with sockets that only listen.
LAUNCH = """
import aiozmq, runpy
create = aiozmq.create_zmq_stream
aiozmq.create_zmq_stream = lambda kind, connect, bind: create(kind, bind=bind)
runpy.run_module("tickit", run_name="__main__")
"""
START_PATIENCE_S = 60
# ZeroMQ does not say when a receiver has connected, or when it has taken the last message.
SETTLE_S = 1


def put(port, path, value=None):
    """One call of SIMPLON, the detector's HTTP interface."""
    module, rest = path.split("/", 1)
    with closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        body = "" if value is None else json.dumps({"value": value})
        connection.request("PUT", f"/{module}/api/1.8.0/{rest}", body)
        response = connection.getresponse()
        if response.status != 200:
            sys.exit(f"the simulator refused {path}: {response.read().decode()}")


def take_series(port, images, format, frame_time):
    deadline = time.monotonic() + START_PATIENCE_S
    while True:
        try:
            put(port, "detector/command/initialize")
            break
        except ConnectionError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
    put(port, "stream/config/format", format)
    put(port, "stream/config/mode", "enabled")
    put(port, "detector/config/trigger_mode", "ints")
    put(port, "detector/config/frame_time", frame_time)
    put(port, "detector/config/nimages", images)
    time.sleep(SETTLE_S)
    for command in ("arm", "trigger", "disarm"):
        put(port, f"detector/command/{command}")
    time.sleep(SETTLE_S)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--images", type=int, default=100)
    parser.add_argument("--frame-time", type=float, default=0.01, metavar="SECONDS")
    parser.add_argument("--format", choices=["cbor", "legacy"], default="cbor")
    parser.add_argument("--ports", type=int, nargs=3, default=[31001, 8081, 9999], metavar="PORT")
    given = parser.parse_args()
    stream, control, legacy = given.ports
    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as config:
        config.write(CONFIG.format(stream=stream, control=control, legacy=legacy))
        config.flush()
        line = [sys.executable, "-c", LAUNCH, "--log-level", "ERROR", "all", config.name]
        with subprocess.Popen(line) as simulator:
            try:
                take_series(control, given.images, given.format, given.frame_time)
            finally:
                simulator.terminate()
    print(f"The simulated detector sent {given.images} images.")


if __name__ == "__main__":
    main()
