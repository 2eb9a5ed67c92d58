//! Noticing that a voter was resumed from a snapshot of its memory, which it cannot notice by itself.
//!
//! A voter counts its round trips to each peer on each channel, and says the count first on each stream
//! and in each probe. Only that peer's echo raises it. So a resumed voter cannot make up for what
//! it has forgotten, and since a channel is in order, no delay makes a sound voter's count fall.
//!
//! What was heard stays true: a boot has said a count, or has ended. So voters pass it on, and merge
//! all that they find, however old. Their notes keep it over a restart, a file over a power cut, and
//! the others tell it again to a voter whose disk is old.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;

use chunkcast_consensus::{BootNote, NOTED_COUNTS_BYTES};
use chunkcast_disk::{Access, Disk};
use chunkcast_wire::{Digest, ServerId, Time, codec};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::channel::Channel;

/// Shared out evenly among the seats.
const MAX_BOOTS: usize = 1024;
/// A boot that is so many ranks below its server's newest may have been forgotten by the others. A sound
/// voter can miss a few, which ended before it was told of them.
const RANKS_REMEMBERED: u64 = 32;
/// So much is told when a stream opens. It has room for twice as many boots of each seat.
const HISTORY_BYTES: usize = 8 << 10;
/// Of one boot's counts, of which each seat has two.
const MAX_COUNTS: usize = 32;
/// So much is told and noted. It has room for every seat's present boot, and fits a small packet.
const TOLD_BYTES: usize = 768;
const FILE: &str = "counts";
/// The file has two halves, which are written in turn, so a power cut tears one at most.
const HALF_BYTES: usize = 20 << 10;
const MAGIC: &[u8; 4] = b"cnt2";
const HEADER_BYTES: usize = MAGIC.len() + size_of::<Digest>() + size_of::<u16>();

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Count {
    /// Names the openings of the voter since the last that doubted its disk, or had no counts.
    pub boot: u64,
    pub channel: Channel,
    pub round_trips: u64,
}

/// This voter's side of [`Count`]. Each outlasts its streams, as the peers' memory of it does.
#[derive(Serialize, Deserialize)]
pub(crate) struct OwnCounts {
    boot: u64,
    round_trips: BTreeMap<(ServerId, Channel), u64>,
    /// For every other peer. It is the highest count that had to make room, so none ever falls.
    others: u64,
}

impl OwnCounts {
    pub fn new(boot: u64) -> OwnCounts {
        OwnCounts { boot, round_trips: BTreeMap::new(), others: 0 }
    }

    pub fn get(&self, to: ServerId, channel: Channel) -> Count {
        let round_trips = self.round_trips.get(&(to, channel)).copied().unwrap_or(self.others);
        Count { boot: self.boot, channel, round_trips }
    }

    pub fn set(&mut self, to: ServerId, count: Count, is_in_use: impl Fn(ServerId) -> bool) {
        self.round_trips.insert((to, count.channel), count.round_trips);
        if self.round_trips.len() > MAX_COUNTS {
            let idlest = self.round_trips.iter().min_by_key(|(key, it)| (is_in_use(key.0), **it));
            let (&key, &round_trips) = idlest.expect("there are many");
            self.round_trips.remove(&key);
            self.others = self.others.max(round_trips);
        }
    }

    /// Whether some voter has heard this boot say more than it remembers, or has seen it end.
    pub fn went_back(&self, me: ServerId, told: &[Boot]) -> bool {
        told.iter().filter(|it| (it.server, it.name) == (me, self.boot)).any(|it| {
            let mut heard = it.round_trips.iter();
            it.has_ended || heard.any(|(&(to, channel), &n)| n > self.get(to, channel).round_trips)
        })
    }
}

/// What any voter has heard of one boot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Boot {
    server: ServerId,
    name: u64,
    /// Above that of the server's boots which were known before it. It decides which to forget.
    rank: u64,
    has_ended: bool,
    /// The highest count that it has said to each peer, until it ends.
    round_trips: BTreeMap<(ServerId, Channel), u64>,
}

struct Known {
    boot: Boot,
    since: Time,
    /// The last count that this very process has heard from it, and when it first did.
    risen: BTreeMap<Channel, (u64, Time)>,
}

pub(crate) struct Counts {
    me: ServerId,
    /// The most needed first, as of the last [`Counts::tidy`].
    known: Vec<Known>,
    /// Whether a boot has appeared or ended, or a count has risen, since the file was last written.
    has_news: bool,
    is_filing: bool,
    /// The half of the file that this process has last made durable.
    newest_half: Option<u64>,
}

impl Counts {
    pub fn new(me: ServerId) -> Counts {
        let known = Vec::new();
        Counts { me, known, has_news: false, is_filing: false, newest_half: None }
    }

    /// Takes in what [`Counts::save_note`] last wrote, unless it is lost or torn.
    pub fn load_note(&mut self, now: Time, note: &dyn BootNote) -> Option<OwnCounts> {
        let (own, boots) = unseal(&note.read_counts())?;
        self.merge(now, boots);
        Some(own)
    }

    /// Call before any of `own` is said, or the next process would seem to have gone back.
    pub fn save_note(&self, own: &OwnCounts, note: &dyn BootNote) -> io::Result<()> {
        let bytes = seal(&(own, self.first(TOLD_BYTES)));
        debug_assert!(bytes.len() <= NOTED_COUNTS_BYTES);
        note.write_counts(&bytes)
    }

    /// Takes in what is left of the file. The voter can do without it, unless that is for a shortage.
    pub fn load_file(&mut self, now: Time, disk: &dyn Disk) -> io::Result<()> {
        for half in 0..2 {
            let mut bytes = vec![0; HALF_BYTES];
            let file = disk.open_read_only(FILE, Access::Buffered);
            match file.and_then(|it| it.read_at(half * HALF_BYTES as u64, &mut bytes)) {
                Ok(()) => self.merge(now, unseal(&bytes).unwrap_or_default()),
                Err(error) if chunkcast_disk::is_shortage(&error) => return Err(error),
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// All news is filed at once, since no other voter may have heard it when the power fails.
    pub fn start_filing(&mut self) -> Option<Filing> {
        if self.is_filing || !self.has_news {
            return None;
        }
        (self.has_news, self.is_filing) = (false, true);
        let bytes = seal(&self.first(HALF_BYTES - HEADER_BYTES));
        Some(Filing { bytes, half: self.newest_half.map(|it| 1 - it) })
    }

    /// Takes what [`Filing::write`] has returned, unless it failed.
    pub fn on_filed(&mut self, half: Option<u64>) {
        self.is_filing = false;
        self.has_news |= half.is_none();
        self.newest_half = half.or(self.newest_half);
    }

    /// What to tell the other voters.
    pub fn gossip(&self) -> Vec<Boot> {
        self.first(TOLD_BYTES).into_iter().cloned().collect()
    }

    /// What to tell a voter that may be new, or on an old disk, if the gossip leaves some of it out.
    pub fn history(&self) -> Option<Vec<Boot>> {
        let boots = self.first(HISTORY_BYTES);
        (boots.len() > self.first(TOLD_BYTES).len()).then(|| boots.into_iter().cloned().collect())
    }

    /// Whether this voter's server has booted so often without its knowledge that the teller could no
    /// longer name a snapshot from before. Only the snapshot itself can notice that.
    pub fn has_missed_boots(&self, told: &[Boot]) -> bool {
        let known = self.known.iter().map(|it| &it.boot).filter(|it| it.server == self.me);
        let newest = known.map(|it| it.rank).max().unwrap_or(0);
        told.iter()
            .any(|it| it.server == self.me && it.rank.saturating_sub(newest) > RANKS_REMEMBERED)
    }

    /// As many as encode to `bytes`.
    fn first(&self, bytes: usize) -> Vec<&Boot> {
        let (boots, mut encoded) = (self.known.iter().map(|it| &it.boot), vec![0; 2]);
        let fits = |boot: &&Boot| {
            codec::encode_into(boot, &mut encoded);
            encoded.len() <= bytes
        };
        boots.take_while(fits).collect()
    }

    pub fn merge(&mut self, now: Time, boots: Vec<Boot>) {
        for told in boots.into_iter().take(MAX_BOOTS) {
            let place = self.place_of(now, told.server, told.name, Some(told.rank));
            let boot = &mut self.known[place].boot;
            boot.rank = boot.rank.max(told.rank);
            if told.has_ended {
                self.has_news |= boot.end();
            }
            for (key, round_trips) in told.round_trips {
                if !boot.has_ended
                    && (boot.round_trips.len() < MAX_COUNTS || boot.round_trips.contains_key(&key))
                {
                    let highest = boot.round_trips.entry(key).or_default();
                    self.has_news |= round_trips > *highest;
                    *highest = round_trips.max(*highest);
                }
            }
        }
    }

    fn place_of(&mut self, now: Time, server: ServerId, name: u64, rank: Option<u64>) -> usize {
        let is_it = |it: &Known| (it.boot.server, it.boot.name) == (server, name);
        self.known.iter().position(is_it).unwrap_or_else(|| {
            let earlier = self.known.iter().filter(|it| it.boot.server == server);
            let next = earlier.map(|it| it.boot.rank.saturating_add(1)).max();
            let rank = rank.or(next).unwrap_or(0);
            let boot = Boot { server, name, rank, has_ended: false, round_trips: BTreeMap::new() };
            self.known.truncate(MAX_BOOTS - 1);
            self.known.insert(0, Known { boot, since: now, risen: BTreeMap::new() });
            self.has_news = true;
            0
        })
    }

    /// Puts the living boots of the seats first, and then the newest of each seat in turn.
    pub fn tidy(&mut self, other_seats: &[ServerId]) {
        let is_seated = |server: ServerId| server == self.me || other_seats.contains(&server);
        self.known.sort_by_key(|it| (Reverse(it.boot.rank), it.boot.server, it.boot.name));
        let mut newer = BTreeMap::<_, usize>::new();
        let mut keyed = Vec::from_iter(self.known.drain(..).map(|mut known| {
            let Boot { server, has_ended, ref mut round_trips, .. } = known.boot;
            // A learner that has no snapshot yet knows no seats.
            round_trips.retain(|key, _| is_seated(key.0) || other_seats.is_empty());
            let newer = newer.entry((server, has_ended)).or_default();
            *newer += 1;
            ((!is_seated(server), has_ended, *newer), known)
        }));
        keyed.sort_by_key(|(key, _)| *key);
        self.known.extend(keyed.into_iter().map(|(_, known)| known));
    }

    /// Takes a count, and returns whether its voter has been further on. If not on a stream that the
    /// voter has given up, that shows that it has gone back.
    pub fn is_behind(&mut self, now: Time, from: ServerId, count: Count) -> bool {
        let place = self.place_of(now, from, count.boot, None);
        let (Known { boot, risen, .. }, key) = (&mut self.known[place], (self.me, count.channel));
        if boot.has_ended || boot.round_trips.get(&key).is_some_and(|&it| count.round_trips < it) {
            return true;
        }
        self.has_news |= boot.round_trips.insert(key, count.round_trips) != Some(count.round_trips);
        let last = risen.entry(count.channel).or_insert((count.round_trips, now));
        if count.round_trips > last.0 {
            // It has had an echo that left no sooner than this, so it has outlived the boots that had
            // spoken by then. The order of arrival alone would not show that.
            let (_, alive_at) = std::mem::replace(last, (count.round_trips, now));
            for Known { boot, since, .. } in &mut self.known {
                if boot.server == from && boot.name != count.boot && *since < alive_at {
                    self.has_news |= boot.end();
                }
            }
        }
        false
    }
}

impl Boot {
    /// Returns whether that is news.
    fn end(&mut self) -> bool {
        self.round_trips.clear();
        !std::mem::replace(&mut self.has_ended, true)
    }
}

pub(crate) struct Filing {
    bytes: Vec<u8>,
    /// The older half. If that is not known, both are written.
    half: Option<u64>,
}

impl Filing {
    /// Returns the half that it wrote last. The file keeps its size, so a disk that has filled up since
    /// the first time still takes this.
    pub fn write(mut self, disk: &dyn Disk) -> io::Result<u64> {
        let file = disk.open(FILE, Access::Buffered)?;
        let is_new = file.size()? < 2 * HALF_BYTES as u64;
        if is_new {
            self.bytes.resize(HALF_BYTES, 0);
        }
        let halves = self.half.filter(|_| !is_new).map_or(0..=1, |half| half..=half);
        for half in halves.clone() {
            file.write_at(half * HALF_BYTES as u64, &[&self.bytes])?;
            file.sync()?;
        }
        if is_new {
            disk.sync_names()?;
        }
        Ok(*halves.end())
    }
}

fn seal(value: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(value);
    [MAGIC, &Digest::of(&body).0[..], &(body.len() as u16).to_le_bytes(), &body].concat()
}

fn unseal<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let (digest, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u16::from_le_bytes(*length).into());
    codec::decode(body.filter(|body| Digest::of(body) == Digest(*digest))?).ok()
}

#[cfg(test)]
mod tests {
    use chunkcast_consensus::MemoryNote;
    use chunkcast_disk::sim::SimDisk;

    use super::*;

    const ME: ServerId = ServerId(0);
    const PEER: ServerId = ServerId(1);

    fn count(boot: u64, round_trips: u64) -> Count {
        Count { boot, channel: Channel::Bulk, round_trips }
    }

    /// Hears each seat's next boot rise twice, which ends those before it.
    fn hear_boots(counts: &mut Counts, seats: &[ServerId], boots: std::ops::Range<u64>) {
        for boot in boots {
            for (&seat, step) in seats.iter().flat_map(|seat| (0..3).map(move |it| (seat, it))) {
                assert!(!counts.is_behind(Time(3 * boot + step), seat, count(!boot, step)));
            }
            counts.tidy(seats);
        }
    }

    #[test]
    fn a_note_has_room_for_the_counts_of_any_number_of_peers_and_none_falls() {
        let (note, mut own, mut counts) =
            (MemoryNote::default(), OwnCounts::new(u64::MAX), Counts::new(ME));
        hear_boots(&mut counts, &[PEER], 0..100);
        let said = |peer: u16| u64::MAX - u64::from(peer) * 7919 % 1000;
        // A seat's count must not rise either, or a snapshot would make up for what it has forgotten.
        let seats =
            [Channel::Control, Channel::Bulk].map(|channel| (1..=5).map(move |it| (it, channel)));
        let seats = Vec::from_iter(seats.into_iter().flatten());
        for &(seat, channel) in &seats {
            own.set(ServerId(seat), Count { channel, ..count(0, seat.into()) }, |_| true);
        }
        for peers in 1..400 {
            own.set(ServerId(!peers), count(0, said(peers)), |it| it.0 == !peers || it.0 <= 5);
            counts.save_note(&own, &note).unwrap();
            let mut bytes = note.read_counts();
            assert!(bytes.len() <= NOTED_COUNTS_BYTES);
            let loaded = Counts::new(ME).load_note(Time::ZERO, &note).unwrap();
            let noted = |peer: u16| loaded.get(ServerId(!peer), Channel::Bulk).round_trips;
            assert!((1..peers).all(|peer| noted(peer) >= said(peer)));
            assert_eq!(noted(peers), said(peers));
            for &(seat, channel) in &seats {
                assert_eq!(loaded.get(ServerId(seat), channel).round_trips, u64::from(seat));
            }

            *bytes.last_mut().unwrap() ^= 1;
            note.write_counts(&bytes).unwrap();
            assert!(Counts::new(ME).load_note(Time::ZERO, &note).is_none());
        }
    }

    #[test]
    fn a_late_word_of_a_dead_process_does_not_accuse_the_living_one() {
        let (mut counts, mut now) = (Counts::new(ME), Time::ZERO);
        let mut is_behind = |boot, round_trips| {
            now.0 += 1;
            counts.is_behind(now, PEER, count(boot, round_trips))
        };
        assert!(!is_behind(2, 0) && !is_behind(1, 0) && !is_behind(2, 1) && !is_behind(2, 2));
        assert!(is_behind(1, 0) && is_behind(2, 1) && !is_behind(2, 2));
    }

    #[test]
    fn a_late_word_above_an_old_gossip_does_not_accuse_the_living_process() {
        let (mut before, mut after) = (Counts::new(ME), Counts::new(ME));
        assert!(!before.is_behind(Time(1), PEER, count(1, 5)));
        assert!(!after.is_behind(Time(1), PEER, count(2, 0)));
        after.merge(Time(2), before.gossip());
        assert!(after.is_behind(Time(3), PEER, count(1, 4)));
        assert!(!after.is_behind(Time(4), PEER, count(1, 9)));
        assert!(!after.is_behind(Time(5), PEER, count(2, 1)));
    }

    /// The voter is resumed with all that it had been told in its first boot.
    #[test]
    fn a_snapshot_from_before_hundreds_of_boots_is_noticed() {
        let (seats, mut counts) = ([1, 2, 3, 4].map(ServerId), Counts::new(ME));
        let (mut resumed, mut sound) = (Counts::new(PEER), Counts::new(PEER));
        hear_boots(&mut counts, &seats, 0..1);
        resumed.merge(Time::ZERO, counts.gossip());
        for boot in 1..400 {
            hear_boots(&mut counts, &seats, boot..boot + 1);
            assert!(!sound.has_missed_boots(&counts.gossip()));
            sound.merge(Time::ZERO, counts.gossip());

            let (now, mut newcomer) = (Time(3 * boot + 3), Counts::new(ME));
            newcomer.merge(now, counts.history().unwrap_or_else(|| counts.gossip()));
            newcomer.tidy(&seats);
            let is_noticed = newcomer.is_behind(now, PEER, count(!0, 1))
                || resumed.has_missed_boots(&newcomer.gossip());
            assert!(is_noticed, "the first boot passes for a new one after {boot}");
        }
        let is_noticed = counts.is_behind(Time(1200), PEER, count(!0, 1))
            || resumed.has_missed_boots(&counts.gossip());
        assert!(is_noticed, "the first boot passes for a new one");
    }

    #[test]
    fn the_file_keeps_hundreds_of_boots_of_each_seat_through_a_torn_write_and_on_a_full_disk() {
        let (seats, mut counts) = ([1, 2, 3, 4].map(ServerId), Counts::new(ME));
        hear_boots(&mut counts, &seats, 0..200);
        let bytes = counts.start_filing().unwrap().bytes;
        counts.on_filed(Some(1));
        assert!(!counts.is_behind(Time(600), PEER, count(!199, 2)));
        assert!(counts.start_filing().is_none(), "nothing is new");
        hear_boots(&mut counts, &seats, 201..203);
        let later = counts.start_filing().unwrap().bytes;
        let write_file = |disk: &dyn Disk, bytes| Filing { bytes, half: None }.write(disk);
        for seed in 0..12 {
            let disk = SimDisk::new(seed);
            write_file(&*disk.shared(), bytes.clone()).unwrap();
            disk.set_full(true);
            disk.lose_power_after(seed / 2);
            let is_written = write_file(&*disk.shared(), later.clone()).is_ok();
            assert!(is_written || seed < 10);
            disk.power_loss();
            let mut loaded = Counts::new(ME);
            loaded.load_file(Time::ZERO, &*disk.shared()).unwrap();
            assert!(seats.iter().all(|&seat| loaded.is_behind(Time(1), seat, count(!0, 9))));
            assert!(!is_written || loaded.is_behind(Time(1), PEER, count(!201, 9)));
        }
    }

    #[test]
    fn a_torn_write_loses_no_count_that_was_filed_before_it() {
        for seed in 0..40 {
            let (disk, mut counts, mut filed) = (SimDisk::new(seed), Counts::new(ME), 0);
            hear_boots(&mut counts, &[ServerId(2)], 0..700);
            disk.lose_power_after(seed);
            for round_trips in 1..20 {
                // Only a write that changes several blocks can be torn, and a new boot shifts the list.
                assert!(!counts.is_behind(Time(round_trips), ServerId(3), count(round_trips, 0)));
                assert!(!counts.is_behind(Time(round_trips), PEER, count(1, round_trips)));
                let Ok(half) = counts.start_filing().unwrap().write(&*disk.shared()) else { break };
                counts.on_filed(Some(half));
                filed = round_trips;
            }
            disk.power_loss();
            let mut loaded = Counts::new(ME);
            loaded.load_file(Time::ZERO, &*disk.shared()).unwrap();
            assert!(filed == 0 || loaded.is_behind(Time(1), PEER, count(1, filed - 1)));
        }
    }
}
