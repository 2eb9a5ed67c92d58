//! When a client may have had no majority of the voters, or no holder, in reach.
//!
//! Every answer here names the fault that is to blame, and holds only until a stated time after it.

use std::collections::BTreeSet;

use crate::excuse::Cause;
use crate::faults::{Blow, REPLICAS, VOTERS, VOTERS_OF_LARGE_CLUSTER, lasting_seats};
use crate::story::Span;
use crate::{Fault, FaultKind, Header, Host, Nanos, SECOND};

/// A client must be using a majority, or a holder, that has been up and in its reach for this long.
pub(crate) const RECONNECT_WITHIN: Nanos = 2 * SECOND;
/// A process counts as up this long after it was started.
const STARTUP: Nanos = SECOND;

/// Which faults count.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Severity {
    /// Only those that stop a host or cut it off. A slow voter is still a voter.
    Down,
    /// Slow links and slow disks too.
    DownOrSlow,
}

/// A fault, and when the hosts that it struck may have been of no use.
#[derive(Clone, Copy)]
struct Outage<'a> {
    blow: &'a Blow<'a>,
    /// For a voter this may be one of several, since it takes longer to return than its server.
    only: Option<u16>,
    span: Span,
}

impl Outage<'_> {
    fn cause(&self) -> Cause {
        Cause::Fault {
            number: self.blow.number,
            until: self.span.to.saturating_add(RECONNECT_WITHIN),
        }
    }

    /// Whether it may keep `host` from working, or from talking with `peer`.
    fn separates(&self, host: Host, peer: Host, severity: Severity) -> bool {
        if let Some(voter) = self.only {
            return host == Host::Server(voter);
        }
        let struck = self.blow.aims_at(host);
        match self.blow.fault.kind {
            FaultKind::Partition => struck != self.blow.aims_at(peer),
            FaultKind::BitRot | FaultKind::AddServers => false,
            FaultKind::SlowDisk if self.blow.fault.hung.contains(&host) => true,
            FaultKind::SlowDisk | FaultKind::SlowLink | FaultKind::LossyLink => {
                struck && severity == Severity::DownOrSlow
            }
            _ => struck,
        }
    }
}

pub(crate) struct Outages<'a> {
    /// One for each fault, in the order of their starts.
    faults: Vec<Outage<'a>>,
    /// Voters that lost power, until they had heard from enough others to vote again.
    recovering: Vec<Outage<'a>>,
    /// Voters that may have lost their logs, until they had been replaced.
    lost: Vec<Outage<'a>>,
    /// Faults after which the log had to ask the servers whether it had gone back, until enough
    /// had surely answered.
    roll_calls: Vec<Outage<'a>>,
    /// A voter on a lossy link is only slow, except while one of its streams has stopped.
    silences: Vec<Outage<'a>>,
}

impl<'a> Outages<'a> {
    pub fn new(blows: &'a [Blow<'a>], servers: u16, header: &Header) -> Outages<'a> {
        let (faults, recovering, lost, roll_calls, silences) = Default::default();
        let mut outages = Outages { faults, recovering, lost, roll_calls, silences };
        for blow in blows {
            let kind = blow.fault.kind;
            // A voter stops when its disk is full, and is started again.
            let restarts = kind.stops() || kind == FaultKind::DiskFull;
            let to = blow.active.to.saturating_add(if restarts { STARTUP } else { 0 });
            outages.faults.push(Outage { blow, only: None, span: Span { to, ..blow.active } });
            outages.silences.extend(blow.fault.silences.iter().map(|&(server, from, to)| Outage {
                blow,
                only: Some(server),
                span: Span { from, to },
            }));
            let struck = blow.fault.voters.iter().filter(|&&it| blow.aims_at(Host::Server(it)));
            let span = Span { to: Nanos::MAX, ..blow.active };
            let absences = struck.map(|&voter| Outage { blow, only: Some(voter), span });
            match kind {
                FaultKind::Wipe | FaultKind::Rollback => outages.lost.extend(absences),
                // After any other restart, a voter knows that its disk is not old.
                FaultKind::PowerLoss => outages.recovering.extend(absences),
                _ => {}
            }
        }
        outages.end_absences(header.repair_after_ns);
        let calls = blows.iter().filter_map(|blow| outages.roll_call(blow, servers, header));
        outages.roll_calls = calls.collect();
        outages
    }

    /// If `blow` left a majority of the voters on disks that may be old or empty, a commit may be known
    /// only to its three holders. The log is then shut while any server is unheard, or with copysets three unfenced ones.
    fn roll_call(&self, blow: &'a Blow<'a>, servers: u16, header: &Header) -> Option<Outage<'a>> {
        let from = blow.active.from;
        let start = Span { from, to: from };
        let absences = self.recovering.iter().chain(&self.lost);
        let absences = Vec::from_iter(absences.filter(|it| it.span.overlaps(start)));
        let in_doubt = BTreeSet::from_iter(absences.iter().filter_map(|it| it.only));
        if !absences.iter().any(|it| it.blow.number == blow.number)
            || in_doubt.len() * 2 <= self.voters_during(start).1
        {
            return None;
        }
        let all = self.faults.iter().chain(&self.recovering).chain(&self.lost);
        let ends = all.map(|it| it.span.to.saturating_add(RECONNECT_WITHIN + 1));
        let moments = BTreeSet::from_iter(ends.filter(|&at| at > from));
        let heard_by = |server: Host| {
            let is_in_touch = |&at: &Nanos| {
                self.of_majority(server, Span { from: at, to: at }, Severity::DownOrSlow).is_none()
            };
            moments.iter().copied().find(is_in_touch).unwrap_or(Nanos::MAX)
        };
        let asked = (0..servers).map(Host::Server);
        let asked = asked.filter(|&server| {
            header.awaits_every_server || !self.was_fenced(server, from, header.repair_after_ns)
        });
        let mut answers = Vec::from_iter(asked.map(heard_by));
        answers.sort_unstable();
        let spared = if header.awaits_every_server { 0 } else { REPLICAS - 1 };
        let to = match answers.into_iter().nth_back(spared)? {
            Nanos::MAX => Nanos::MAX,
            heard => heard - RECONNECT_WITHIN - 1,
        };
        Some(Outage { blow, only: None, span: Span { from, to } })
    }

    /// Whether `server` had been stopped until `at` for so long that a majority had surely fenced it.
    fn was_fenced(&self, server: Host, at: Nanos, repair_after: Nanos) -> bool {
        let from = at.checked_sub(repair_after.saturating_add(RECONNECT_WITHIN));
        let Some(before) = from.map(|from| Span { from, to: at - 1 }) else { return false };
        let stops = |it: &Outage| {
            it.blow.fault.kind.stops() && it.blow.aims_at(server) && it.blow.held().contains(before)
        };
        self.faults.iter().any(stops)
            && self.of_majority(Host::Conductor, before, Severity::DownOrSlow).is_none()
    }

    /// The fault that may explain why the log took no new ID, and denied none, at some moment in `span`.
    pub fn of_roll_call(&self, span: Span) -> Option<Cause> {
        let during = self.roll_calls.iter().filter(|it| it.span.overlaps(with_reconnection(span)));
        during.max_by_key(|it| it.span.to).map(Outage::cause)
    }

    /// Finds when each voter that lost power, or its replacement, was surely able to vote again.
    /// That can only begin to be so when some outage ends, so those moments are tried in order.
    fn end_absences(&mut self, repair_after: Nanos) {
        let mut moments: BTreeSet<Nanos> = self.faults.iter().map(|it| it.span.to).collect();
        while let Some(from) = moments.pop_first().filter(|&from| from < Nanos::MAX) {
            let is_open = |it: &Outage| it.span.to == Nanos::MAX && it.span.from <= from;
            // Outages that end at `from` are over by then.
            let stretch = |length: Nanos| Span { from: from + 1, to: from.saturating_add(length) };
            for at in 0..self.recovering.len() {
                let absence = self.recovering[at];
                if is_open(&absence) && self.could_recover(&absence, stretch(RECONNECT_WITHIN)) {
                    self.recovering[at].span.to = from;
                }
            }
            let replacing = stretch(repair_after.saturating_add(RECONNECT_WITHIN));
            for at in 0..self.lost.len() {
                let absence = self.lost[at];
                if is_open(&absence) && self.could_replace(&absence, replacing) {
                    self.lost[at].span.to = replacing.to;
                    moments.insert(replacing.to);
                }
            }
        }
    }

    /// The rule for old disks: after a power loss, a voter must hear from all the others. Of more than
    /// three, one may have lost its log. Or else one may be silent, of seven or if none of the rest is in doubt.
    fn could_recover(&self, absence: &Outage, stretch: Span) -> bool {
        let Some(me) = absence.only.map(Host::Server) else { return false };
        let (voters, seats) = self.voters_during(stretch);
        let is_among = |outages: &[Outage], host: Host| {
            let mut during = outages.iter().filter(|it| it.span.overlaps(stretch));
            during.any(|outage| outage.separates(host, me, Severity::Down))
        };
        let (mut silent, mut lost, mut in_doubt) = (0, 0, 0);
        for host in voters.into_iter().map(Host::Server).filter(|&host| host != me) {
            match host {
                _ if is_among(&self.faults, host) => silent += 1,
                _ if is_among(&self.lost, host) => lost += 1,
                _ => in_doubt += usize::from(is_among(&self.recovering, host)),
            }
        }
        let is_away = is_among(&self.faults, me) || is_among(&self.lost, me);
        let can_spare_one = in_doubt == 0 || seats == VOTERS_OF_LARGE_CLUSTER;
        !is_away && silent + lost <= usize::from(seats > 3) && (silent == 0 || can_spare_one)
    }

    /// A majority replaces a lost voter. In a small cluster only the same server can take over.
    fn could_replace(&self, absence: &Outage, stretch: Span) -> bool {
        let Some(server) = absence.only.map(Host::Server) else { return false };
        let mut during = self.faults.iter().filter(|it| it.span.overlaps(stretch));
        !during.any(|outage| outage.separates(server, server, Severity::DownOrSlow))
            && self.majority_outage(server, stretch, Severity::DownOrSlow).is_none()
    }

    /// A history tells who had seats only at the start of each fault. These are the faults that
    /// tell it for `span`.
    fn telling_of_seats(&self, span: Span) -> impl Iterator<Item = &'a Fault> + Clone {
        let begun = self.faults.partition_point(|it| it.span.from <= span.from);
        let from_the_last = self.faults[begun.saturating_sub(1)..].iter();
        from_the_last.take_while(move |it| it.span.from <= span.to).map(|it| it.blow.fault)
    }

    /// Whether `server` was a learner whenever it was seen to have a seat during `span`.
    fn was_only_a_learner(&self, server: u16, span: Span) -> bool {
        let mut seated = self.telling_of_seats(span).filter(|it| it.voters.contains(&server));
        seated.all(|it| it.learners.contains(&server))
    }

    /// The servers that may have had seats during `span`, and how many seats there were at least.
    fn voters_during(&self, span: Span) -> (BTreeSet<u16>, usize) {
        let faults = self.telling_of_seats(span);
        let votes = faults.clone().map(|it| it.voters.len().saturating_sub(it.learners.len()));
        let seats = votes.min().map_or(VOTERS, lasting_seats);
        (faults.flat_map(|it| &it.voters).copied().collect(), seats)
    }

    /// Whether four or more had voted by `at`. Three voters that have been four need all three.
    fn had_four(&self, at: Nanos) -> bool {
        let mut earlier = self.telling_of_seats(Span { from: 0, to: at });
        earlier.any(|it| it.voters.len() >= 4 + it.learners.len())
    }

    /// The newest of the faults that together may have left no majority of voters that were able
    /// to vote, and in reach of `client`, throughout `span`.
    fn majority_outage(&self, client: Host, span: Span, severity: Severity) -> Option<Cause> {
        let all = self.faults.iter().chain(&self.recovering).chain(&self.lost);
        // What outlasts the fault is no reason to stall, since a new stream would pass.
        let in_fault = |it: &&Outage| it.blow.active.overlaps(span);
        let all = all.chain(self.silences.iter().filter(in_fault));
        let during: Vec<&Outage> = all.filter(|it| it.span.overlaps(span)).collect();
        let (voters, seats) = self.voters_during(span);
        let blame = |voter: u16| {
            let culprits =
                during.iter().filter(|it| it.separates(Host::Server(voter), client, severity));
            culprits.max_by_key(|it| it.span.to)
        };
        let (absent, culprits): (Vec<u16>, Vec<&&Outage>) =
            voters.into_iter().filter_map(|voter| Some((voter, blame(voter)?))).unzip();
        // An absent learner matters only if it has become a voter, and then it adds a seat too.
        let learners = absent.iter().filter(|&&it| self.was_only_a_learner(it, span)).count();
        let lacks_one_of_three = seats == 3 && absent.len() > learners && self.had_four(span.from);
        if absent.len() * 2 < (seats + learners).min(seats.max(VOTERS)) && !lacks_one_of_three {
            return None;
        }
        // If a history does not say who voted, any fault may have been the one.
        let newest = culprits.into_iter().max_by_key(|it| it.span.from).or(during.last());
        newest.map(|outage| outage.cause())
    }

    /// The fault that may explain why `client` had no majority to ask at some moment in `span`.
    pub fn of_majority(&self, client: Host, span: Span, severity: Severity) -> Option<Cause> {
        self.of_host(client, client, span, severity)
            .or_else(|| self.majority_outage(client, with_reconnection(span), severity))
    }

    /// Whether `client`, or any one voter, may have been struck at some moment in `span`. That is
    /// enough for an election, during which a client may turn to the holders themselves.
    pub fn may_have_lost_leader(&self, client: Host, span: Span) -> bool {
        let (voters, _) = self.voters_during(with_reconnection(span));
        let struck =
            |voter| self.of_host(Host::Server(voter), client, span, Severity::DownOrSlow).is_some();
        self.of_majority(client, span, Severity::DownOrSlow).is_some()
            || voters.into_iter().any(struck)
    }

    /// The fault that may explain why `peer` got no answer from `host` at some moment in `span`.
    pub fn of_host(&self, host: Host, peer: Host, span: Span, severity: Severity) -> Option<Cause> {
        let span = with_reconnection(span);
        let during = self.faults.iter().filter(|it| it.span.overlaps(span));
        let culprits = during.filter(|it| it.separates(host, peer, severity));
        culprits.max_by_key(|it| it.span.to).map(Outage::cause)
    }
}

fn with_reconnection(span: Span) -> Span {
    Span { from: span.from.saturating_sub(RECONNECT_WITHIN), ..span }
}
