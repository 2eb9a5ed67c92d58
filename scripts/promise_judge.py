"""Judges a recorded history against docs/reference/promises.md, for scripts/promise-check.

It was written from the documents, and shares no code with `chunkcast check`. Each rule is named after
the number of its promise. Times are seconds. To judge a saved history: scripts/promise_judge.py FILE
"""

import bisect, gc, json, math, sys
from collections import Counter, defaultdict, namedtuple
from types import SimpleNamespace

REFUSE_WITHIN_S = 2  # Promise 8.
LONGEST_STALL_S = 4  # Promise 7.
HEARD_WITHIN_S = 2  # Promise 1.
LINGER_S = 2  # How long after its end a fault may still cause a refusal.
RESTART_S = 1  # How long a restarted server may take to start (docs/internals/simulator.md).
REJOIN_S = RESTART_S + 2  # How long a restarted voter may then need the other voters (the same).
RATE_WINDOW_S, RATE_BURST_BYTES = 0.1, 256 * 1024  # Promise 14.
VOTER_RESERVE_BYTES = 192 << 20

STOPS = {"kill", "power_loss", "wipe", "rollback"}
DESTROYS = {"wipe", "rollback"}
SUCCESSES = {"acked", "read", "located"}

# `sent` and `got` are (digest, size). `holders` is a tuple of names such as "server:3".
Call = namedtuple("Call", "host id verb start end answer sent got generation holders confirmed")


def content(fields):
    return fields["digest"], fields["size"]


def names(numbers):
    return tuple(sys.intern(f"server:{number}") for number in sorted(numbers))


def run_of(id):
    return id[: id.find("/") + 1]


class Record:
    """The calls, the faults and the final state of the disks."""

    def __init__(self):
        gc.disable()  # Millions of tuples make it slow, and none of them is in a cycle.
        self.calls, self.faults, self.peaks = [], [], []
        self.placements, self.copies, self.is_audited = {}, defaultdict(dict), False
        self.healed, self.repair_after, self.room = None, 0, math.inf

    def add(self, path, offset=0):
        with open(path) as lines:
            for line in lines:
                ((kind, fields),) = json.loads(line).items()
                self.add_line(kind, fields, offset)

    def add_line(self, kind, it, offset):
        if kind == "op":
            self.add_call(it, offset)
        elif kind == "copy":
            self.copies[it["id"]][f"server:{it['server']}"] = it["good"] and content(it["content"])
        elif kind == "record":
            self.placements[it["id"]] = content(it["content"]), names(it["placement"]["holders"])
        elif kind == "fault":
            start, slack = it["start_ns"] / 1e9, it["slack_ns"] / 1e9
            fault = self.add_fault(it["kind"], it["targets"], start, start + slack, names(it["voters"]))
            fault.end = it["end_ns"] / 1e9 if it["end_ns"] else math.inf
            fault.slack = slack
        elif kind == "history":
            self.repair_after = self.repair_after or it["repair_after_ns"] / 1e9
            if it.get("disk_bytes"):
                self.set_room(it["servers"], it["disk_bytes"])
        elif kind == "healed_ns":
            self.healed = self.healed or it / 1e9
        elif kind == "audited":
            self.is_audited = True
        elif kind == "peak":
            self.peaks.append(it)

    def set_room(self, servers, disk_bytes):
        self.room = servers * disk_bytes - 5 * min(disk_bytes / 4, VOTER_RESERVE_BYTES)

    def add_fault(self, kind, targets, start, applied, voters):
        """It may hold from `start` and surely does from `applied`, until `end`."""
        fault = SimpleNamespace(kind=kind, targets=targets, start=start, applied=applied)
        fault.voters, fault.end, fault.slack, fault.recovered = voters, math.inf, 0, None
        self.faults.append(fault)
        return fault

    def add_call(self, it, offset):
        verb, answer, sent, got, placement, confirmed = it["call"], it["outcome"], None, None, None, True
        if answer == "unsent":
            return
        if isinstance(verb, dict):
            verb, sent = "put", content(verb["put"])
        if isinstance(answer, dict):
            ((answer, detail),) = answer.items()
            if answer == "acked":
                got, placement = sent, detail
            elif answer == "read":
                got = content(detail)
            elif answer == "located":
                got, placement = content(detail["content"]), detail["placement"]
                confirmed = detail["confirmed"]
            else:
                got = detail
        generation = placement and placement["generation"]
        holders = placement and names(placement["holders"])
        start, end = it["invoke_ns"] / 1e9 + offset, it["return_ns"] / 1e9 + offset
        call = Call(it["host"], it["id"], verb, start, end, answer, sent, got, generation, holders, confirmed)
        self.calls.append(call)


class Judge:
    def __init__(self, record):
        self.record, self.faults = record, record.faults
        self.broken, self.stories = defaultdict(list), defaultdict(list)
        self.retire_asked, self.retire_done, self.seen = {}, {}, Counter()
        self.slowest_refusal = 0
        for call in record.calls:
            if call.verb != "retire":
                self.stories[call.id].append(call)
                continue
            self.retire_asked[call.id] = min(call.start, self.retire_asked.get(call.id, math.inf))
            if call.answer == "retired":
                self.retire_done[call.id] = min(call.end, self.retire_done.get(call.id, math.inf))

    def expect(self, holds, rule, evidence):
        if not holds:
            self.broken[rule].append(evidence)

    def verdict(self):
        """One line for each broken rule, with its first evidence."""
        self.expect(self.record.healed, "1: the run ends with a read-back", None)
        self.expect(any(it.answer == "acked" for it in self.record.calls), "7: writes go on", None)
        for id, story in self.stories.items():
            self.judge_story(id, story)
        self.judge_disks()
        self.judge_progress()
        for peak in self.record.peaks:
            bound = peak["bound_bits_per_s"] / 8 * RATE_WINDOW_S + RATE_BURST_BYTES
            self.expect(peak["bytes"] <= bound, "14: a writer keeps to its rate", peak)
        return [
            f"promise {rule}: {len(all)} times, as in {all[0]}"[:1500] for rule, all in self.broken.items()
        ]

    def summary(self):
        answers = Counter(call.answer for call in self.record.calls) + self.seen
        counts = ", ".join(f"{count} {answer}" for answer, count in answers.most_common())
        return counts + (f"; slowest refusal {self.slowest_refusal:.2f} s" if self.slowest_refusal else "")

    # What the faults did.

    def out_of_reach(self, fault, host):
        """The servers that this fault keeps from the host, among those that it or the voters name."""
        if fault.kind == "partition" and host in fault.targets:
            return lambda server: server not in fault.targets
        if fault.kind in STOPS or fault.kind in ("pause", "partition"):
            return lambda server: server in fault.targets or host in fault.targets
        return lambda server: False

    def effect_ends(self, fault):
        if fault.recovered:
            return fault.recovered + LINGER_S
        if fault.kind in DESTROYS:
            return fault.end + fault.slack + RESTART_S + self.record.repair_after + LINGER_S
        return fault.end + fault.slack + (RESTART_S if fault.kind in STOPS else 0) + LINGER_S

    def is_in_effect(self, fault, start, end):
        return fault.start <= end and start <= self.effect_ends(fault)

    def may_be_away(self, servers, host, start, end):
        """Those of the servers that a fault may have kept from the host at some moment of this time."""
        faults = [it for it in self.faults if self.is_in_effect(it, start, end)]
        return {it for fault in faults for it in filter(self.out_of_reach(fault, host), servers)}

    def surely_away(self, servers, host, start, end):
        """Those of the servers that a fault kept from the host for all of this time."""
        faults = [it for it in self.faults if it.applied < start and end < it.end]
        return {it for fault in faults for it in filter(self.out_of_reach(fault, host), servers)}

    def voters_at(self, time):
        earlier = [it for it in self.faults if it.start <= time] or self.faults
        return max(earlier, key=lambda it: it.start).voters if earlier else ()

    def may_lack_majority(self, host, start, end):
        """Three voters must have been away at the same moment, which may be up to LINGER_S earlier."""
        voters = self.voters_at(end)
        waiting = self.may_await_others(voters, start, end)
        faults = [it for it in self.faults if self.is_in_effect(it, start, end)]
        for latest in faults:
            together = [it for it in faults if it.start <= latest.start <= self.effect_ends(it) - LINGER_S]
            away = {voter for it in together for voter in filter(self.out_of_reach(it, host), voters)}
            if len(away | waiting) >= 3:
                return True
        return False

    def may_await_others(self, voters, start, end):
        """Promises 10 and 11: a voter that lost power or its disk needs three others, so it waits while two are away."""
        waiting = set()
        for outage in self.faults:
            if outage.kind not in STOPS | {"pause", "partition"}:
                continue
            if len(set(outage.targets) & set(voters)) < 2 or not self.is_in_effect(outage, start, end):
                continue
            for restart in self.faults:
                is_too_recent = (
                    restart.start < outage.end and outage.start < restart.end + restart.slack + REJOIN_S
                )
                if restart.kind in STOPS - {"kill"} and is_too_recent and restart.start <= end:
                    waiting |= set(restart.targets) & set(voters)
        return waiting

    def surely_lacks_majority(self, host, start, end):
        """Seats cannot move without a majority, so only a single fault that began with these voters counts."""
        return any(
            fault.applied < start
            and end < fault.end
            and host not in (fault.targets if fault.kind != "partition" else ())
            and sum(map(self.out_of_reach(fault, host), fault.voters)) >= 3
            for fault in self.faults
        )

    def may_be_full(self, time):
        """Open segments may take half of the room (docs/internals/storage.md)."""
        sizes = {
            call.id: call.sent[1]
            for call in self.record.calls
            if call.answer == "acked" and call.end < time < self.retire_done.get(run_of(call.id), math.inf)
        }
        return 3 * sum(sizes.values()) > self.record.room / 2

    def may_hear_late(self, call, holder, since):
        """A paused writer, or one behind a slow link, may hear after `since` what was said long before."""
        slowed = {"pause": {call.host}, "slow_link": {call.host, holder}}
        return any(
            slowed.get(it.kind, set()) & set(it.targets)
            and it.start <= call.end
            and since <= it.end + it.slack
            for it in self.faults
        )

    def may_have_freed(self, ack, read):
        """The holders that may have been replaced while they were away, and were back before the read ended."""
        others = [it for it in self.stories[ack.id] if it.verb == "put" and it.sent == ack.sent and it != ack]
        freed = set()
        for fault in self.faults:
            if not ack.start <= self.effect_ends(fault) or read.end < fault.end:
                continue
            is_fenced = fault.end + fault.slack + RESTART_S - fault.start >= self.record.repair_after
            for put in [ack] * is_fenced + [it for it in others if self.is_in_effect(fault, it.start, it.end)]:
                freed |= set(filter(self.out_of_reach(fault, put.host), ack.holders))
        return freed

    def destroyed_at(self, story):
        """When faults had destroyed all three copies that the last acknowledgement named, if ever."""
        acks = [call for call in story if call.answer == "acked"]
        last = max(acks, key=lambda call: call.end, default=None)
        if not last:
            return math.inf
        left = set(last.holders)
        for fault in self.faults:
            if fault.kind in DESTROYS and fault.applied > last.start:
                left -= set(fault.targets)
                if not left:
                    return fault.start
        return math.inf

    # The rules.

    def judge_story(self, id, story):
        lost_at = self.destroyed_at(story)
        if lost_at < math.inf:
            self.seen["chunks with all three disks destroyed"] += 1
            story = [call for call in story if call.end < lost_at]
        puts = [call for call in story if call.verb == "put"]
        successes = [call for call in story if call.answer in SUCCESSES]
        contents = {call.got for call in successes}
        self.expect(len(contents) <= 1, "2: an ID has one content", successes)
        known = [call.end for call in story if call.answer in SUCCESSES or call.answer == "conflict"]
        known_since = min(known, default=math.inf)
        for call in story:
            self.judge_retirement(call)
            if call.answer in SUCCESSES:
                was_sent = any(it.sent == call.got and it.start <= call.end for it in puts)
                self.expect(was_sent, "4: only written bytes are read", call)
            if call.holders:
                self.judge_placement(call, successes)
            if call.answer == "acked":
                self.judge_acknowledgement(call, puts, known_since)
            elif call.answer == "conflict":
                has_rival = any(it.sent != call.sent and it.start <= call.end for it in puts)
                self.expect(has_rival and call.sent not in contents, "2: a conflict has a winner", story)
            elif call.answer == "not_found":
                self.expect(call.start <= known_since, "5: a known chunk stays found", story)
                is_cut_off = self.surely_lacks_majority(call.host, call.start, call.end)
                self.expect(not is_cut_off, "5: not-found needs a majority", call)
            elif call.answer not in SUCCESSES and call.answer != "retired":
                self.judge_refusal(call, successes)
            if call.verb == "put":
                self.judge_write_in_minority(call)
        if successes and lost_at == math.inf and run_of(id) not in self.retire_asked:
            is_read_back = any(it.answer == "read" and it.end >= self.record.healed for it in story)
            self.expect(is_read_back, "1: an acknowledged chunk survives", story)

    def judge_write_in_minority(self, call):
        """The 2 s run from the call or from the cut, whichever is later. After them, `busy` is wrong too."""
        for fault in self.faults:
            cut = fault.applied + 1e-6
            if call.end < cut or call.start > fault.end:
                continue
            since = max(call.start, cut)
            if call.end - since > REFUSE_WITHIN_S:
                is_cut_off = self.surely_lacks_majority(call.host, since, since + REFUSE_WITHIN_S)
                self.expect(not is_cut_off, "8: a minority refuses within 2 s", call)
            if call.answer == "busy":
                is_cut_off = self.surely_lacks_majority(call.host, call.end - REFUSE_WITHIN_S, call.end)
                self.expect(not is_cut_off, "8: a minority says no-majority, not busy", call)
            elif call.answer == "no_majority" and self.surely_lacks_majority(call.host, since, call.end):
                self.slowest_refusal = max(self.slowest_refusal, call.end - since)

    def judge_placement(self, call, successes):
        self.expect(len(set(call.holders)) == 3, "1: three distinct holders", call)
        for other in successes:
            if other.generation == call.generation:
                # An unconfirmed answer from before a `recover` has no generation, and says 0.
                has_none = call.generation == 0 and not call.confirmed and not other.confirmed
                has_none = has_none and any(it.recovered and it.start < max(call.end, other.end) for it in self.faults)
                self.expect(has_none or other.holders == call.holders, "6: one placement a generation", (call, other))
            elif other.holders and other.end < call.start and call.confirmed:
                self.expect(other.generation < call.generation, "6: no going back", (other, call))

    def judge_acknowledgement(self, call, puts, known_since):
        is_retry = known_since < call.start
        self.seen["acknowledged retries"] += is_retry
        lately = max(call.start, call.end - HEARD_WITHIN_S)
        dead = self.surely_away(call.holders, call.host, call.start, call.end)
        prompt = [it for it in call.holders if not self.may_hear_late(call, it, lately)]
        dead |= self.surely_away(prompt, call.host, lately, call.end)
        self.expect(
            not dead, f"{2 if is_retry else 1}: an acknowledgement names living holders", (dead, call)
        )
        # The majority may have committed an earlier attempt just before the cut.
        since = call.start if is_retry else min(it.start for it in puts)
        is_cut_off = self.surely_lacks_majority(call.host, since, call.end)
        self.expect(not is_cut_off, "7: a minority takes no writes", call)

    def judge_retirement(self, call):
        run = run_of(call.id)
        if call.answer == "retired":
            self.expect(self.retire_asked.get(run, math.inf) <= call.end, "16: retired only if asked", call)
        elif self.retire_done.get(run, math.inf) < call.start:
            # A holder that has not heard yet may still serve the bytes, to a client that has no majority.
            may_be_stale = call.answer == "read" or not call.confirmed
            if may_be_stale and self.may_be_away(self.voters_at(call.end), call.host, call.start, call.end):
                return
            is_wrong = call.answer in SUCCESSES or call.answer in ("not_found", "conflict")
            self.expect(not is_wrong, "16: a retired run stays retired", call)

    def judge_refusal(self, call, successes):
        self.expect(call.answer != "failed", "14: only the documented answers", call)
        if call.answer == "no_majority" or call.answer == "unavailable" and call.verb != "get":
            has_cause = self.may_lack_majority(call.host, call.end, call.end)
            self.expect(has_cause, f"8: {call.answer} is said only without a majority", call)
        elif call.answer == "unavailable":
            self.judge_unavailable_read(call, successes)

    def judge_unavailable_read(self, call, successes):
        placed = [it for it in successes if it.answer == "acked" and it.end < call.start]
        if not placed or self.retire_asked.get(run_of(call.id), math.inf) <= call.end:
            holders = next((it.holders for it in successes if it.holders), ())
            has_cause = len(self.may_be_away(holders, call.host, call.start, call.end)) == 3
            has_cause |= self.may_lack_majority(call.host, call.end, call.end)
            return self.expect(has_cause, "5: unavailable has a cause", call)
        ack = max(placed, key=lambda it: it.end)
        away = self.may_be_away(ack.holders, call.host, call.start, call.end)
        if self.may_lack_majority(call.host, call.end, call.end):
            away |= self.may_have_freed(ack, call)
        for fault in self.faults:
            if fault.kind in DESTROYS and ack.start < fault.applied and fault.start < call.end:
                away |= set(fault.targets) & set(ack.holders)
        self.expect(len(away) == 3, "9: a holder in reach serves", (call, ack))

    def judge_disks(self):
        record = self.record
        if not record.is_audited:
            return
        for id, (stored, holders) in record.placements.items():
            copies = record.copies.get(id, {})
            self.expect(
                all(copies.get(it) == stored for it in holders), "12: holders hold", (id, holders, copies)
            )
            self.expect(run_of(id) not in self.retire_done, "16: a retired run has no records", id)
        for id, copies in record.copies.items():
            _, holders = record.placements.get(id, (None, ()))
            self.expect(copies.keys() <= set(holders), "3: nothing leaks", (id, holders, copies))
        for id, story in self.stories.items():
            ack = next((call for call in story if call.answer == "acked"), None)
            if ack and run_of(id) not in self.retire_asked:
                stored, _ = record.placements.get(id, (None, ()))
                self.expect(stored == ack.sent, "1: a committed record names it", ack)

    def judge_progress(self):
        """Promises 7 and 14: a writer that has a majority keeps having writes settled, whatever the load.

        A full cluster may refuse them instead, but it may not be silent (docs/operate/runbooks.md).
        """
        puts = defaultdict(list)
        for call in self.record.calls:
            if call.verb == "put":
                puts[call.host].append(call)
        for host, calls in puts.items():
            settled = sorted(it.end for it in calls if it.answer in ("acked", "conflict", "retired"))
            refused = sorted(it.end for it in calls if it.answer == "busy")
            # The writer was waiting in a whole second if a call was open or was refused in it.
            waiting = {second for call in calls for second in range(int(call.start), int(call.end) + 1)}
            for start in sorted(waiting):
                end = start + LONGEST_STALL_S
                if not waiting.issuperset(range(start - 1, end + 1)) or self.may_lack_majority(
                    host, start, end
                ):
                    continue
                count = bisect.bisect(settled, end) - bisect.bisect(settled, start)
                if count:
                    continue
                evidence = f"{host} from {start} to {end} s"
                self.expect(self.may_be_full(start), "7: a majority goes on writing", evidence)
                was_refused = bisect.bisect(refused, end) > bisect.bisect(refused, start)
                self.expect(was_refused, "14: a writer that gets nowhere is told so", evidence)


if __name__ == "__main__":
    saved = Record()
    saved.add(sys.argv[1])
    judge = Judge(saved)
    complaints = judge.verdict()
    print(judge.summary(), *complaints, sep="\n")
    sys.exit(bool(complaints))
