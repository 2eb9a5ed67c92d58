"""A cluster on loopback whose file names its servers, as `store-0:27000`. It needs root.

Its programs run in a root folder of their own, so names resolve only by the hosts file there.
"""

import os
import shlex
from pathlib import Path

from cluster import BINARY, Setup, system, within

TOP_FOLDERS = "/usr", "/bin", "/lib", "/lib64", "/proc", "/sys", "/dev"


class NamedCluster:
    def __init__(self, cluster, size):
        self.cluster, self.root, work = cluster, cluster.dir / "root", cluster.dir / "work"
        for folder in self.root / "etc", self.root / "var/tmp", work:
            folder.mkdir(parents=True)
        (self.root / "etc/nsswitch.conf").write_text("hosts: files\n")
        self.publish({n: cluster.ip(n) for n in range(size)})
        binary, lines = os.path.realpath(BINARY), []
        for path in *TOP_FOLDERS, os.path.dirname(binary), str(work):
            if os.path.islink(path):
                Path(f"{self.root}{path}").symlink_to(os.readlink(path))
            elif os.path.isdir(path):
                target = shlex.quote(f"{self.root}{path}")
                lines.append(f"mkdir -p {target} && mount --rbind {shlex.quote(path)} {target}")
        # Only the holder's namespace has these mounts, so removing the folder never enters them.
        script = " && ".join([*lines, f"exec chroot {shlex.quote(str(self.root))} sleep 3600"])
        apart = ["unshare", "--mount", "--propagation", "private"]
        holder = cluster.spawn("root", [*apart, "sh", "-c", script])
        name = Path(f"/proc/{holder.pid}/comm")
        if not within(30, lambda: holder.poll() is None and name.read_text() == "sleep\n", 0.02):
            raise Setup("this needs root, for a mount namespace")
        self.inside = ["nsenter", "-t", str(holder.pid), "--mount", "--root", "--wd", binary]
        cluster.home = work / "cluster"
        file = str(cluster.home / "cluster.toml")
        cluster.command = lambda *it: [*self.inside, "--cluster", file, *map(str, it)]
        names = [f"store-{n}:27000" for n in range(size)]
        system(*self.inside, "configure", cluster.home, *names, "--unicast", "--data", work)
        for n in range(size):
            system(*self.inside, "init", cluster.config(n))
        self.start(*range(size))
        cluster.wait_until_healthy()

    def publish(self, addresses):
        """These servers' names resolve from now on, and no others."""
        draft = self.root / "etc/hosts.new"
        draft.write_text("".join(f"{address} store-{n}\n" for n, address in addresses.items()))
        draft.rename(self.root / "etc/hosts")

    def start(self, *servers):
        for n in servers:
            command = [*self.inside, "server", self.cluster.config(n)]
            self.cluster.servers[n] = self.cluster.spawn(f"server-{n}", command)
