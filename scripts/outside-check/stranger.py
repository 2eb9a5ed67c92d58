"""Someone on the network with no key: stranger.py NAMESPACE_OF_THE_BRIDGE SEED

It taps every port of the bridge, and sends from its own namespace under the addresses of others. It takes an order from each line of
its input, and prints a line when that is done. `stranger.py metrics ADDRESS` prints the metrics of server:0 of a `dev` cluster.
"""

import contextlib
import ctypes
import http.client
import os
import random
import resource
import socket
import struct
import sys
import time
from collections import deque

from record import now

KEPT_MAX = 20_000  # datagrams
FLOOD_DATAGRAMS, FLOOD_STREAMS = 100_000, 3000
SOL_PACKET, PACKET_VNET_HDR, ETH_P_ALL = 263, 15, 3
HEADER = 60  # the offsets below are those of crates/wire/src/frame.rs


def enter(handle):
    if ctypes.CDLL(None, use_errno=True).setns(handle, 0):
        raise OSError(ctypes.get_errno(), "setns")


class Stranger:
    def __init__(self, bridge, seed):
        if sorted(name for _, name in socket.if_nameindex()) != ["eth0", "lo"] or os.path.samefile("/proc/self/ns/net", f"/proc/{os.getppid()}/ns/net"):
            sys.exit("this must run in a namespace of the cluster")
        home = os.open("/proc/self/ns/net", os.O_RDONLY)
        enter(os.open(bridge, os.O_RDONLY))
        self.tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
        enter(home)
        self.tap.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)
        self.tap.settimeout(0.05)
        self.out = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        self.random, self.kept, self.streams = random.Random(seed), deque(maxlen=KEPT_MAX), []
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)

    def heard(self, seconds):
        """The (source, destination, datagram) that others send for so long. An address is its six bytes."""
        end = now() + float(seconds)
        while now() < end:
            try:
                frame, (port, _, direction, *_) = self.tap.recvfrom(1 << 17)
            except OSError:
                continue
            packet = frame[24:]  # after the kernel's header, which says how a run of datagrams divides, and Ethernet's
            if direction == socket.PACKET_OUTGOING or port == "writer-7" or port.startswith("side") or frame[22:24] != b"\x08\0" or packet[9] != socket.IPPROTO_UDP:
                continue
            step = struct.unpack_from("=H", frame, 4)[0] or len(packet)
            for at in range(28, len(packet) - HEADER, step):
                self.kept.append((packet[12:16] + packet[20:22], packet[16:20] + packet[22:24], packet[at : at + step]))
                yield self.kept[-1]

    def send(self, source, to, datagram):
        ip = struct.pack("!BBHIBBH", 0x45, 0, 0, 0, 1, socket.IPPROTO_UDP, 0) + source[:4] + to[:4]
        self.out.sendto(ip + source[4:] + to[4:] + struct.pack("!HH", 8 + len(datagram), 0) + datagram, (socket.inet_ntoa(to[:4]), 0))

    def listen(self, seconds):
        for _ in self.heard(seconds):
            pass

    def count(self, text: str, seconds: str) -> int:
        """How many datagrams show a text."""
        return sum(text.encode() in datagram for _, _, datagram in self.heard(seconds))

    def meddle(self, seconds):
        """Sends a share of what it hears again: as it is, changed, or to another node. It sends old datagrams too."""
        draw = self.random
        for source, to, datagram in self.heard(seconds):
            at, (_, elsewhere, other) = draw.randrange(len(datagram)), (old := draw.choice(self.kept))
            tricks = [
                (source, to, datagram),
                old,
                (to, source, datagram) if to[0] < 224 else old,
                (source, elsewhere, datagram),
                (source, elsewhere, datagram[:2] + elsewhere + datagram[8:]),
                (source, to, datagram[:at] + bytes([datagram[at] ^ 1 << draw.randrange(8)]) + datagram[at + 1 :]),
                (source, to, datagram[:at]),
                (source, to, datagram[:HEADER] + other[HEADER:]),
                (source, to, datagram[:30] + b"\x7f" * 13 + datagram[43:]),  # a count and a stamp that would shut the true sender out
            ]
            if draw.random() < 0.5:
                self.send(*draw.choice(tricks))

    def replay(self):
        """Sends all that it has kept, in order, and slowly enough to arrive."""
        for count, kept in enumerate(self.kept):
            self.send(*kept)
            time.sleep(0.002 * (count % 10 == 0))

    def flood(self, address):
        """Poses as ever new senders, and opens streams that promise a handshake and never end it."""
        host, port = address.split(":")
        to = socket.inet_aton(host) + int(port).to_bytes(2, "big")
        for count in range(FLOOD_DATAGRAMS):
            source, _, datagram = self.kept[self.random.randrange(100)]
            key = self.random.choice((datagram[14:18], self.random.randbytes(4)))
            self.send(source, to, datagram[:2] + to + datagram[8:14] + key + self.random.randbytes(12) + datagram[30:200])
        for count in range(FLOOD_STREAMS):
            with contextlib.suppress(ConnectionError):
                self.streams.append(socket.create_connection((host, int(port) + count % 2), timeout=10))
                self.streams[-1].sendall(b"\x16\x03\x01\x40\x00\x01\x00\xff\xf0" + bytes(16000))


if __name__ == "__main__":
    if sys.argv[1] == "metrics":
        link = http.client.HTTPConnection(sys.argv[2].split(":")[0], 17300, timeout=10)
        link.request("GET", "/metrics")
        sys.exit(print(link.getresponse().read().decode()))
    stranger = Stranger(*sys.argv[1:])
    for line in sys.stdin:
        order, *arguments = line.split()
        print(getattr(stranger, order)(*arguments), flush=True)
