//! Getting a session from the log, and making it durable before anything is claimed in it.

use chunkcast_store::{Identity, Job, Recovered};
use chunkcast_wire::timeouts::REPEAT_REGISTRATION;
use chunkcast_wire::{
    Admission, Build, DiskNumber, DiskState, Incarnation, Location, Mark, Registration, Session,
    Site, Time, UnsupportedVersion,
};

use super::jobs::{Jobs, Purpose};

/// The server's session with the log, and each disk's identity in it.
///
/// A server with an empty or old disk learns so here: the log gives that disk a new incarnation,
/// under which it holds nothing. Until the server has a session, it takes no writes.
pub struct SessionManager {
    location: Location,
    /// By number. `None` has failed.
    disks: Vec<Option<DiskSession>>,
    nonce: u64,
    state: State,
    /// The log's refusal, until it is taken.
    pub not_mounted: Option<(DiskNumber, Site)>,
    /// The last disk that was logged as empty or barred.
    refused_disk: Option<DiskNumber>,
    /// The log's refusal of this build, until it is taken.
    pub unsupported: Option<UnsupportedVersion>,
}

/// One disk's identity with the log.
struct DiskSession {
    /// The identity that the log gave last, and the one that is saved on the disk.
    identity: Identity,
    saved: Identity,
    saving: Option<Identity>,
    save_at: Time,
    mark: Mark,
    /// The log counts on this mark, so the disk must show that it is its own before it saves a session.
    unchecked: Option<Mark>,
}

enum State {
    Asking { replaces: Session, ask_at: Time },
    Admitted { session: Session, expiries: u32 },
}

impl DiskSession {
    /// Covers every durable copy and the saved session. The session matters: it makes this history
    /// of the disk newer than any other that branched from the same old copy.
    fn mark(&self) -> Mark {
        self.mark.max(Mark { session: self.saved.session, writes: 0 })
    }
}

impl SessionManager {
    pub fn new(location: Location, disks: &[Option<Recovered>], nonce: u64) -> SessionManager {
        let disk_sessions = |&Recovered { identity, mark, .. }: &Recovered| DiskSession {
            identity,
            saved: identity,
            saving: None,
            save_at: Time::ZERO,
            unchecked: None,
            mark,
        };
        let replaces = disks.iter().flatten().map(|it| it.identity.session).max().unwrap_or(0);
        let disks = disks.iter().map(|disk| disk.as_ref().map(disk_sessions)).collect();
        let state = State::Asking { replaces, ask_at: Time::ZERO };
        SessionManager {
            location,
            disks,
            nonce,
            state,
            not_mounted: None,
            refused_disk: None,
            unsupported: None,
        }
    }

    /// The session in which the server may claim, if it may.
    pub fn session(&self) -> Option<Session> {
        let State::Admitted { session, .. } = self.state else { return None };
        self.disks.iter().flatten().all(|disk| disk.saved.session == session).then_some(session)
    }

    /// Of the disk that would hold a voter's folder, while there is a session.
    pub fn first_incarnation(&self) -> Option<Incarnation> {
        self.session().and(self.disk_sessions(0)).map(|disk| disk.identity.incarnation)
    }

    pub fn saved_incarnation(&self, disk: DiskNumber) -> Incarnation {
        self.disk_sessions(disk).map_or(0, |it| it.saved.incarnation)
    }

    pub fn mark(&self, disk: DiskNumber) -> Mark {
        self.disk_sessions(disk).map(DiskSession::mark).unwrap_or_default()
    }

    /// By disk.
    pub fn marks(&self) -> Vec<Mark> {
        self.disks.iter().map(|it| it.as_ref().map(DiskSession::mark).unwrap_or_default()).collect()
    }

    pub fn raise_mark(&mut self, disk: DiskNumber, mark: Mark) {
        if let Some(Some(disk)) = self.disks.get_mut(usize::from(disk)) {
            disk.mark = disk.mark.max(mark);
        }
    }

    /// The log's count of this server's session expiries, while there is a session.
    pub fn expiries(&self) -> Option<u32> {
        let State::Admitted { expiries, .. } = self.state else { return None };
        self.session().and(Some(expiries))
    }

    /// The count of expiries, if the server has yet to claim its copies again after the last one.
    pub fn expiries_to_make_good(&self) -> Option<u32> {
        let State::Admitted { expiries, .. } = self.state else { return None };
        let owed = self.disks.iter().flatten().any(|it| it.identity.expiries_made_good != expiries);
        self.session().and(owed.then_some(expiries))
    }

    pub fn made_good(&mut self, expiries: u32) {
        self.disks
            .iter_mut()
            .flatten()
            .for_each(|disk| disk.identity.expiries_made_good = expiries);
    }

    pub fn on_claimed_marks(&mut self, nonce: u64, marks: &[Mark]) {
        if nonce == self.nonce && matches!(self.state, State::Asking { .. }) {
            for (disk, &mark) in self.disks.iter_mut().zip(marks) {
                disk.iter_mut()
                    .for_each(|it| it.unchecked = Some(mark).filter(|it| it.pages() > 0));
            }
        }
    }

    pub fn on_admitted(&mut self, nonce: u64, admission: Admission) {
        if nonce != self.nonce || matches!(self.state, State::Admitted { .. }) {
            return;
        }
        match admission {
            Admission::Outdated { newest } => self.ask_anew(newest),
            Admission::NotMounted { disk, earlier } => self.not_mounted = Some((disk, earlier)),
            Admission::Empty { disk } if self.refused_disk.replace(disk) != Some(disk) => {
                let server = self.location.server;
                tracing::warn!(
                    "disk {disk} is empty. Mount it and restart this server, or if its chunks are \
                     gone, run `chunkcast recover --lost {server}/disk:{disk}`"
                );
            }
            Admission::Barred { disk } if self.refused_disk.replace(disk) != Some(disk) => {
                tracing::error!(
                    "disk {disk} was declared lost for ever. Stop this server, copy its chunks out with \
                     `chunkcast salvage`, and empty its folder"
                );
            }
            Admission::Unsupported { active } => {
                self.unsupported = Build::own().check(active).err()
            }
            Admission::Empty { .. } | Admission::Barred { .. } => {}
            Admission::Welcome { session, incarnations, expiries } => {
                tracing::info!(session, expiries, "registered");
                for (disk, incarnation) in self.disks.iter_mut().zip(incarnations.0) {
                    if let Some(disk) = disk {
                        disk.identity = Identity { session, incarnation, ..disk.identity };
                    }
                }
                self.state = State::Admitted { session, expiries };
            }
        }
    }

    pub fn on_session_ended(&mut self, ended: Session) {
        if matches!(self.state, State::Admitted { session, .. } if session == ended) {
            tracing::warn!(ended, "the log has ended this server's session; registering again");
            self.ask_anew(ended);
        }
    }

    /// Registering without the disk tells the log, in one entry, that all its copies are lost.
    pub fn on_disk_dropped(&mut self, disk: DiskNumber) {
        self.disks[usize::from(disk)] = None;
        self.end_session();
    }

    /// The disks lack copies that the log counts, and their marks may soon hide that. With no
    /// incarnation, each gets a new one.
    pub fn disown_disks(&mut self) {
        tracing::error!("this server has gone back in time; all copies will be claimed anew");
        for disk in self.disks.iter_mut().flatten() {
            disk.identity.incarnation = 0;
        }
        self.end_session();
    }

    /// The same for one disk, which has found that out in place of saving its identity.
    pub fn on_disowned(&mut self, disk: DiskNumber) {
        let Some(Some(disk)) = self.disks.get_mut(usize::from(disk)) else { return };
        disk.saving = None;
        disk.identity.incarnation = 0;
        self.end_session();
    }

    pub fn end_session(&mut self) {
        let (State::Asking { replaces: last, .. } | State::Admitted { session: last, .. }) =
            self.state;
        self.ask_anew(last);
    }

    fn ask_anew(&mut self, replaces: Session) {
        self.nonce = self.nonce.wrapping_add(1);
        self.state = State::Asking { replaces, ask_at: Time::ZERO };
    }

    pub fn on_route_changed(&mut self) {
        if let State::Asking { ask_at, .. } = &mut self.state {
            *ask_at = Time::ZERO;
        }
    }

    /// The registration to send now, if one is due. Call only when there is a route to the log.
    pub fn take_registration(&mut self, now: Time) -> Option<Registration> {
        let State::Asking { replaces, ask_at } = &mut self.state else { return None };
        (now >= *ask_at).then(|| {
            *ask_at = now + REPEAT_REGISTRATION;
            let state = |it: &DiskSession| {
                let is_disowned = it.identity.incarnation == 0;
                let incarnation = if is_disowned { 0 } else { it.saved.incarnation };
                DiskState { incarnation, mark: it.mark() }
            };
            let disks = self.disks.iter().map(|disk| disk.as_ref().map(state)).collect();
            Registration { location: self.location, nonce: self.nonce, replaces: *replaces, disks }
        })
    }

    pub fn save_if_changed(&mut self, now: Time, jobs: &mut Jobs) {
        for (number, disk) in (0..).zip(&mut self.disks) {
            let Some(disk) = disk else { continue };
            if disk.identity != disk.saved && disk.saving.is_none() && now >= disk.save_at {
                let (saving, job) = match disk.unchecked.take() {
                    Some(mark) => (disk.saved, Job::CheckMark(mark)),
                    None => (disk.identity, Job::SaveIdentity(disk.identity)),
                };
                disk.saving = Some(saving);
                jobs.submit_to(Some(number), job, Purpose::Identity(number));
            }
        }
    }

    pub fn on_saved(&mut self, now: Time, disk: DiskNumber, ok: bool) {
        let Some(Some(disk)) = self.disks.get_mut(usize::from(disk)) else { return };
        match disk.saving.take() {
            Some(identity) if ok => disk.saved = identity,
            _ => disk.save_at = now + REPEAT_REGISTRATION,
        }
    }

    fn disk_sessions(&self, disk: DiskNumber) -> Option<&DiskSession> {
        self.disks.get(usize::from(disk))?.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::{Incarnations, ServerId};

    use super::*;

    #[test]
    fn a_disk_that_disowns_its_history_registers_again_with_no_incarnation() {
        let at = Location { server: ServerId(1), rack: 0, addr: "127.0.0.1:1".parse().unwrap() };
        let identity = Identity { incarnation: 5, session: 1, expiries_made_good: 0 };
        let mut session_manager =
            SessionManager::new(at, &[Some(Recovered { identity, ..Recovered::default() })], 9);
        let nonce = session_manager.take_registration(Time::ZERO).unwrap().nonce;
        let incarnations = Incarnations::one(5);
        session_manager.on_admitted(
            nonce,
            Admission::Welcome { session: 2, incarnations: incarnations.into(), expiries: 0 },
        );
        session_manager.save_if_changed(Time::ZERO, &mut Jobs::default());
        session_manager.on_disowned(0);
        assert_eq!(session_manager.session(), None);
        let again = session_manager.take_registration(Time::ZERO).unwrap();
        assert_eq!((again.replaces, again.disks[0].unwrap().incarnation), (2, 0));
    }

    #[test]
    fn a_session_counts_only_once_it_is_on_every_disk() {
        let at = Location { server: ServerId(1), rack: 0, addr: "127.0.0.1:1".parse().unwrap() };
        let mut session_manager = SessionManager::new(at, &vec![Some(Recovered::default()); 2], 9);
        let first = session_manager.take_registration(Time::ZERO).unwrap();
        session_manager.on_admitted(first.nonce, Admission::Outdated { newest: 4 });
        let second = session_manager.take_registration(Time::ZERO).unwrap();
        assert_eq!(second.replaces, 4);

        let mut incarnations = Incarnations::one(5);
        incarnations.0[1] = 6;
        session_manager.on_admitted(
            second.nonce,
            Admission::Welcome { session: 5, incarnations: incarnations.into(), expiries: 1 },
        );
        session_manager.save_if_changed(Time::ZERO, &mut Jobs::default());
        session_manager.on_saved(Time::ZERO, 0, true);
        assert_eq!(session_manager.session(), None);
        session_manager.on_saved(Time::ZERO, 1, true);
        assert_eq!((session_manager.session(), session_manager.mark(1).session), (Some(5), 5));
        assert_eq!(session_manager.expiries_to_make_good(), Some(1));

        session_manager.on_session_ended(4);
        assert_eq!(session_manager.session(), Some(5));
        session_manager.on_disk_dropped(0);
        assert_eq!(session_manager.session(), None);
        let disks = session_manager.take_registration(Time::ZERO).unwrap().disks;
        assert_eq!((disks[0], disks[1].unwrap().incarnation), (None, 6));
    }
}
