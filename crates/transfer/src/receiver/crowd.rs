//! Who sends to a port, and what part of it each one gets.
//!
//! The controller finds the window for a writer of usual weight. Weights divide that among beamlines, and
//! each beamline's part among its writers, so that more processes gain a beamline nothing.
//!
//! Equal parts would make a modest beamline's writes take as many times longer as there are greedy ones.
//! So a beamline weighs more the less it has lately sent, as a sparse flow does in FQ-CoDel (RFC 8290).
//! That also evens out the beamlines that want all that they can get. `journal/decisions/fair-shares.md`
//! has the measurements.
//!
//! Within one beamline, a writer weighs more the longer its write has lasted. With equal parts, a large
//! chunk that meets an unlucky port takes several times as long as the others.

use std::collections::BTreeMap;
use std::time::Duration;

use chunkcast_wire::timeouts::REPORT_LIFE;
use chunkcast_wire::{Beamline, KeyId, MAX_CHUNK_BYTES, Source, Time};

use super::inbound::{Key, Place};
use super::turns::Turns;
use crate::fading::blend;

/// A beamline that has sent under half of what the greediest has weighs this many times as much as all
/// greedy ones together.
const MOST_FAVOUR: f64 = 8.0;
/// While beamlines compete for a full port, all accounts are halved whenever one holds so many bytes.
const CONTESTED_MEMORY_BYTES: f64 = 2.0 * MAX_CHUNK_BYTES as f64;
/// The same at other times. A newcomer is favoured until it has caught up, which must not take long
/// beside a beamline that took nothing from anyone.
const CALM_MEMORY_BYTES: f64 = 4e6;
/// A write that is older than this weighs more, by the cube of its age, up to the second number.
const URGENCY: (Duration, f64) = (Duration::from_secs(1), 64.0);
/// The oldest get at most this part. A larger one can overflow the port before the others have heard of theirs.
const MOST_URGENT_PART: f64 = 2.0;
/// The scale follows about so many bytes, which are a few of the longest bursts.
const SCALE_BYTES: f64 = 280e3;

/// Whom a port and a disk are shared among. All keys that are limited to no prefix count as one.
pub type Tenant = Option<Beamline>;

pub fn tenant_of(key: KeyId) -> Tenant {
    key.is_limited().then(|| key.beamline())
}

pub struct Crowd {
    /// Those with transfers that still expect data. The open transfers bound it.
    writers: BTreeMap<Source, Writer>,
    transfers: usize,
    /// Those with such transfers, and those whose bytes still count. The keys that were issued bound it.
    tenants: BTreeMap<Tenant, Account>,
    /// The largest [`Account::sent`].
    most_sent: f64,
    /// What a weight of 1 gets. It follows the packets that come, so a writer takes from the others only
    /// what it uses, and the sum of all stays as the controller has set it.
    scale: f64,
    /// Until then it stays as it is, for data that is on its way.
    expects_until: Time,
}

#[derive(Default)]
struct Writer {
    transfers: usize,
    /// The age of the oldest of them.
    age: Duration,
}

#[derive(Default)]
struct Account {
    writers: usize,
    /// Its recent bytes.
    sent: f64,
    sent_at: Time,
    turns: Turns,
}

impl Crowd {
    pub fn new() -> Crowd {
        let (writers, transfers, tenants, most_sent) = Default::default();
        Crowd { writers, transfers, tenants, most_sent, scale: 1.0, expects_until: Time::ZERO }
    }

    pub fn beamlines(&self) -> usize {
        self.tenants.len()
    }

    pub fn writers(&self) -> usize {
        self.writers.len()
    }

    pub fn transfers(&self) -> usize {
        self.transfers
    }

    pub fn transfers_of(&self, writer: Source) -> usize {
        self.writers.get(&writer).map_or(0, |it| it.transfers)
    }

    /// Whether several beamlines have lately written here.
    pub fn is_mixed(&self) -> bool {
        self.tenants.len() > 1
    }

    /// Whether another beamline than this key's has.
    pub fn has_rival_of(&self, key: KeyId) -> bool {
        self.tenants.keys().any(|&tenant| tenant != tenant_of(key))
    }

    pub fn join(&mut self, writer: Source) {
        let own = &mut self.writers.entry(writer).or_default().transfers;
        self.tenants.entry(tenant_of(writer.key)).or_default().writers += usize::from(*own == 0);
        (*own, self.transfers) = (*own + 1, self.transfers + 1);
    }

    pub fn leave(&mut self, writer: Source, place: Place) {
        let Writer { transfers: own, age } = self.writers.get_mut(&writer).expect("it has joined");
        // Its other transfers tell their ages again with their next packets.
        *age = Duration::ZERO;
        let account = self.tenants.get_mut(&tenant_of(writer.key)).expect("it has joined");
        account.turns.leave(place);
        (*own, self.transfers) = (*own - 1, self.transfers - 1);
        if *own == 0 {
            self.writers.remove(&writer);
            account.writers -= 1;
        }
    }

    /// Takes the age of one of the writer's transfers.
    pub fn note_age(&mut self, writer: Source, age: Duration) {
        if age > URGENCY.0
            && let Some(own) = self.writers.get_mut(&writer)
        {
            own.age = own.age.max(age);
        }
    }

    /// Counts data that has reached the port. Returns the part that its writer had.
    pub fn on_run(&mut self, now: Time, writer: Source, bytes: usize, port_is_full: bool) -> f64 {
        let part = self.part_for(writer);
        let is_contested = port_is_full && self.is_mixed();
        let account = self.tenants.entry(tenant_of(writer.key)).or_default();
        (account.sent, account.sent_at) = (account.sent + bytes as f64, now);
        self.most_sent = self.most_sent.max(account.sent);
        let memory = if is_contested { CONTESTED_MEMORY_BYTES } else { CALM_MEMORY_BYTES };
        if account.sent > memory {
            self.tenants.values_mut().for_each(|it| it.sent /= 2.0);
            self.most_sent /= 2.0;
        }
        let unweighted = if now < self.expects_until { self.scale } else { self.scale / part };
        blend(&mut self.scale, unweighted, bytes as f64 / (bytes as f64 + SCALE_BYTES));
        part
    }

    /// The multiple of the controller's window that this writer gets.
    pub fn part_for(&self, writer: Source) -> f64 {
        let most = (self.writers.len() + usize::from(!self.writers.contains_key(&writer))) as f64;
        let most = if self.is_mixed() { most } else { most.min(MOST_URGENT_PART) };
        // A member that has all the data tells no newer share, and its last one still paces the repairs.
        let may_be_stale = !self.is_mixed() && !self.writers.contains_key(&writer);
        let least = if may_be_stale { 0.5 } else { 0.5 / self.most_favour() };
        (self.weight_of(writer) * self.scale).clamp(least, most)
    }

    fn most_favour(&self) -> f64 {
        MOST_FAVOUR * self.tenants.len().saturating_sub(1).max(1) as f64
    }

    /// Has the others make way for a writer that has just joined, until its data can have come.
    pub fn make_way_for(&mut self, writer: Source, until: Time) {
        let taken = self.weight_of(writer) * self.scale / self.writers.len() as f64;
        if taken > 1.0 && self.is_mixed() && self.transfers_of(writer) == 1 {
            (self.scale, self.expects_until) = (self.scale / (1.0 + taken), until);
        }
    }

    fn weight_of(&self, writer: Source) -> f64 {
        let account = self.tenants.get(&tenant_of(writer.key));
        if self.tenants.len() == usize::from(account.is_some()) {
            let age = self.writers.get(&writer).map_or(Duration::ZERO, |it| it.age);
            return age.div_duration_f64(URGENCY.0).powi(3).clamp(1.0, URGENCY.1);
        }
        let (own, sent) = account.map_or((0, 0.0), |it| (it.writers, it.sent));
        let modesty = ((self.most_sent - sent) / (sent + 1.0)).min(1.0);
        let joining = usize::from(!self.writers.contains_key(&writer));
        let for_writers = (self.writers.len() + joining) as f64 / (own + joining) as f64;
        self.most_favour().powf(modesty) * for_writers
    }

    /// Whether the transfer may have a window, on a path with this `pressure`. If not, it joins its
    /// beamline's line.
    pub fn take_turn(&mut self, place: Place, key: Key, pressure: impl FnOnce() -> f64) -> bool {
        let lines = self.tenants.len() as f64;
        let account = self.tenants.get_mut(&tenant_of(key.0.key)).expect("it has joined");
        account.turns.take(place, key, || lines * pressure())
    }

    /// A transfer whose turn has come, which has yet to be told.
    pub fn next_turn(&mut self, now: Time, pressure: impl Fn() -> f64) -> Option<Key> {
        self.tenants.retain(|_, it| it.writers > 0 || now - it.sent_at < REPORT_LIFE);
        self.most_sent = self.tenants.values().map(|it| it.sent).fold(0.0, f64::max);
        let lines = self.tenants.len() as f64;
        self.tenants.values_mut().find_map(|it| it.turns.next(|| lines * pressure()))
    }

    pub fn waiting(&self) -> usize {
        self.tenants.values().map(|it| it.turns.waiting()).sum()
    }
}
