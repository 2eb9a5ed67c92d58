"""What `scripts/machines` measures on each machine, and its reports. Seconds count from the start of the load."""

import json
import math
import os
import re
import statistics
import subprocess
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
# Each server's copies are counted in spans of this many seconds. Every stage is a whole number of them.
COPIES_SPAN_S = 5
# A writers' machine has a backlog while it is behind by its part of what the cluster takes in this time.
BACKLOG_S = 0.5


class Meter:
    """Samples the machine's counters, and the processor time of our threads, once a second."""

    def __init__(self, start, address, processes):
        interfaces = json.loads(subprocess.check_output(["ip", "-json", "address", "show", "to", address]))
        self.interface = next((it["ifname"] for it in interfaces if "ifname" in it), "lo")
        self.start, self.processes = start, processes
        self.samples, self.stopped = [], threading.Event()
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()

    def run(self):
        while not self.stopped.wait(max(0, self.start + len(self.samples) - time.time())):
            self.sample()
        # The rest of the last second, so that the totals are whole.
        self.sample()

    def sample(self):
        self.samples.append(machine_counters(self.interface) | self.thread_seconds())

    def thread_seconds(self):
        seconds = {}
        for process in list(self.processes):
            for task in Path(f"/proc/{process.pid}/task").glob("*") if process.returncode is None else []:
                try:
                    head, _, tail = (task / "stat").read_text().rpartition(") ")
                except OSError:
                    continue
                user, system = map(int, tail.split()[11:13])
                name = re.sub(r"[-\d]+$", "", head.partition("(")[2])
                seconds[f"thread {name} {task.name}"] = (user + system) / TICKS_PER_S
        return seconds

    def stop(self):
        """Returns how much each counter grew in each second. Threads of one name are added up."""
        self.stopped.set()
        self.thread.join()
        usage = defaultdict(lambda: [0] * (len(self.samples) - 1))
        for second, (before, after) in enumerate(zip(self.samples, self.samples[1:])):
            for key, value in after.items():
                name = key.rpartition(" ")[0] if key.startswith("thread ") else key
                usage[name][second] = round(usage[name][second] + value - before.get(key, 0), 2)
        return usage


def machine_counters(interface):
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    udp = [line.split()[1:] for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")]
    counters = {
        "cores": (user + nice + system + irq + softirq) / TICKS_PER_S,
        "stolen cores": steal / TICKS_PER_S,
        "datagrams dropped": int(dict(zip(*udp))["RcvbufErrors"]),
    }
    for prefix, direction in ("rx", "in"), ("tx", "out"):
        counters[f"MB {direction}"] = int(Path(f"/sys/class/net/{interface}/statistics/{prefix}_bytes").read_text()) / 1e6
    for disk in Path("/sys/block").iterdir():
        fields = (disk / "stat").read_text().split()
        counters |= {f"{disk.name} MB written": int(fields[6]) * 512 / 1e6, f"{disk.name} busy": int(fields[9]) / 1e3}
    return counters


def summarize_writes(history):
    due, acked_bytes, outcomes, seen = Counter(), Counter(), Counter(), set()
    waits, copies = defaultdict(list), defaultdict(Counter)
    with open(history) as lines:
        for op in filter(None, (json.loads(line).get("op") for line in lines)):
            if op["id"] not in seen:
                seen.add(op["id"])
                due[op["due_ns"] // 10**9] += 1
            outcome = op["outcome"] if isinstance(op["outcome"], str) else next(iter(op["outcome"]))
            outcomes[outcome] += 1
            if outcome == "acked":
                second = op["return_ns"] // 10**9
                waits[second].append((op["return_ns"] - op["due_ns"]) / 1e6)
                acked_bytes[second] += op["call"]["put"]["size"]
                copies[second // COPIES_SPAN_S].update(op["outcome"]["acked"]["holders"])
    seconds = range(max([*due, *waits]) + 1)
    return {
        "due": [due[second] for second in seconds],
        "acked": [len(waits[second]) for second in seconds],
        "acked_bytes": [acked_bytes[second] for second in seconds],
        "p99_ms": [round(sorted(waits[it] or [0])[len(waits[it]) * 99 // 100]) for it in seconds],
        "copies": [copies[span] for span in range(len(seconds) // COPIES_SPAN_S + 1)],
        "outcomes": outcomes,
    }


def writers_of(run):
    return [machine for machine in run["machines"] if machine["role"] == "writers"]


def series(run, key):
    each = [machine["writes"][key] for machine in writers_of(run)]
    return [sum(it[second] for it in each if second < len(it)) for second in range(max(map(len, each)))]


def worst_two_seconds(rates):
    return min((a + b) / 2 for a, b in zip(rates, rates[1:]))


def busiest_against_mean(run, begin, end):
    copies = Counter()
    for machine in writers_of(run):
        for span in machine["writes"]["copies"][begin // COPIES_SPAN_S : math.ceil(end / COPIES_SPAN_S)]:
            copies.update({int(server): count for server, count in span.items()})
    return max(copies.values(), default=0) * run["server_count"] / max(1, copies.total())


def describe_usage(run, begin, end):
    """Prints what each kind of machine used each second: the median machine, and the one that used most."""
    for role in "writers", "relays", "servers":
        means = defaultdict(list)
        for machine in run["machines"]:
            for name, values in machine["usage"].items() if machine["role"] == role else []:
                means[name].append(statistics.mean(values[begin:end] or [0]))
        used = [f"{name} {statistics.median(it):.2f} and {max(it):.2f}" for name, it in means.items() if max(it) >= 0.03]
        if used:
            print(f"Machines of {role}, the median and the most: {'; '.join(used)}")


def describe_traffic(run):
    """Prints the bytes that the interfaces counted for each acknowledged byte, headers and repairs included."""
    stored_mb = sum(series(run, "acked_bytes")) / 1e6

    def per_byte(role, counter):
        return sum(sum(it["usage"][counter]) for it in run["machines"] if it["role"] == role) / stored_mb

    print(f"For each byte, writers sent {per_byte('writers', 'MB out'):.3f}.", end=" ")
    print(f"Servers received {per_byte('servers', 'MB in'):.3f} and sent {per_byte('servers', 'MB out'):.3f}.")


def describe_soundness(run):
    """Prints the checker's verdict, and returns whether the run was sound."""
    writers = writers_of(run)
    outcomes = sum((Counter(machine["writes"]["outcomes"]) for machine in writers), Counter())
    calls, violations = (sum(machine["check"][key] for machine in writers) for key in ("calls", "violations"))
    print(f"{sum(series(run, 'due')):,} writes were due. Answers: {dict(outcomes)}")
    print(f"The read-back took {max(it['read_back_s'] for it in writers):.0f} s. {calls:,} calls: {violations} violations.")
    troubles = [str(violation) for machine in writers for violation in machine["check"]["found"]]
    for machine in run["machines"]:
        troubles += [f"server:{server} died" for server in machine["servers_that_died"]]
        troubles += [f"{machine['address']} was late with the pause"] * machine.get("fault_was_late", False)
    for trouble in troubles[:10]:
        print(trouble)
    return not troubles


def describe_probe(run):
    """Returns the capacity, in chunks a second. The first second is left out."""
    acked = series(run, "acked")[: run["seconds"]]
    capacity = round(statistics.mean(acked[1:]))
    print(f"Capacity: {capacity:,} chunks a second. In each second, in thousands: {[round(it / 1e3) for it in acked]}")
    describe_usage(run, 1, run["seconds"])
    return capacity


def describe_overload(run):
    capacity, fault = run["capacity"], run["machines"][0]["fault"]
    outage = range(round(fault["start_ns"] / 1e9), round(fault["end_ns"] / 1e9))
    acked = series(run, "acked")
    print(f"Acknowledged in each second, in thousands: {[round(it / 1e3) for it in acked]}")
    print("Seconds, load; goodput's mean and worst 2 s against the lesser of load and capacity; busiest server")
    begin = 0
    for length, multiple in run["stages"]:
        end = begin + length
        for first, last in [(begin, outage.start), (outage.stop, end)] if begin < outage.start < end else [(begin, end)]:
            rates, aim = acked[first:last], min(multiple, 1) * capacity
            shares = f"{statistics.mean(rates) / aim:5.0%} {worst_two_seconds(rates) / aim:5.0%}"
            print(f"{first:4} to {last:3} {multiple:4} {shares} {busiest_against_mean(run, first, last):5.2f}")
        begin = end

    # A machine with no backlog offers only its part of the load, so the others cannot make up the capacity.
    writers = [machine["writes"] for machine in writers_of(run)]
    least_backlog = BACKLOG_S * capacity / len(writers)
    behind = [
        sum(sum(writes["due"][:second]) - sum(writes["acked"][:second]) > least_backlog for writes in writers)
        for second in range(len(acked) + 1)
    ]
    due = series(run, "due")
    cluster_behind = [sum(due[:second]) - sum(acked[:second]) > BACKLOG_S * capacity for second in range(len(acked) + 1)]
    for name, seconds in ("overload", range(outage.start)), ("outage", range(outage.stop, len(acked))):
        rates = [acked[second] for second in seconds if behind[second] == behind[second + 1] == len(writers)]
        if len(rates) >= 2:
            end = max(second for second in seconds if behind[second]) + 1
            print(f"The backlog of the {name} {'outlasted' if behind[end] else 'was gone at'} {end} s.", end=" ")
            print(f"For {len(rates)} s every writers' machine had one. Goodput against capacity then:", end=" ")
            print(f"mean {statistics.mean(rates) / capacity:.0%}, worst 2 s {worst_two_seconds(rates) / capacity:.0%}")
        # This also has the seconds in which some machines had caught up, and so is the stricter figure.
        rates = [acked[second] for second in seconds if cluster_behind[second] and cluster_behind[second + 1]]
        if len(rates) >= 2:
            print(f"For {len(rates)} s of the {name}'s backlog the writers together were behind:", end=" ")
            print(f"mean {statistics.mean(rates) / capacity:.0%}, worst 2 s {worst_two_seconds(rates) / capacity:.0%}")
    describe_usage(run, 20, 50)
    return describe_soundness(run)


def describe_flat_out(run):
    begin, end = run["span"]
    megabytes = [round(it / 1e6) for it in series(run, "acked_bytes")]
    p99 = statistics.median(it for machine in writers_of(run) for it in machine["writes"]["p99_ms"][begin:end])
    print(f"{len(run['machines'])} machines: {statistics.mean(megabytes[begin:end]):.0f} MB/s. In each second: {megabytes}")
    print(f"A machine's p99 in the median second: {p99:.0f} ms. Busiest server: {busiest_against_mean(run, 0, end):.2f}")
    describe_traffic(run)
    describe_usage(run, begin, end)
    return describe_soundness(run)
