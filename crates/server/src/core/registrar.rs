//! Getting a session from the log, and making it durable before anything is claimed in it.

use std::time::Duration;

use chunkcast_store::{Identity, Job};
use chunkcast_wire::{Admission, Location, Mark, Registration, Session, Time};

use super::jobs::{Jobs, Purpose};

const REPEAT_AFTER: Duration = Duration::from_millis(500);

/// The server's standing with the log.
///
/// A server with an empty or old disk learns so here: the log gives it a new incarnation, under
/// which it holds nothing. Until it has a session, it takes no writes.
pub struct Registrar {
    location: Location,
    /// The latest word from the log, and what of it is on the disk.
    identity: Identity,
    saved: Identity,
    saving: Option<Identity>,
    save_at: Time,
    mark: Mark,
    nonce: u64,
    state: State,
}

enum State {
    Asking { replaces: Session, ask_at: Time },
    Admitted { lapses: u32 },
}

impl Registrar {
    pub fn new(location: Location, identity: Identity, mark: Mark, nonce: u64) -> Registrar {
        let state = State::Asking { replaces: identity.session, ask_at: Time::ZERO };
        let (saved, save_at) = (identity, Time::ZERO);
        Registrar { location, identity, saved, saving: None, save_at, mark, nonce, state }
    }

    /// The identity under which the server may claim, if it may.
    pub fn standing(&self) -> Option<Identity> {
        let admitted = matches!(self.state, State::Admitted { .. });
        (admitted && self.saved.session == self.identity.session).then_some(self.identity)
    }

    pub fn session(&self) -> Option<Session> {
        self.standing().map(|identity| identity.session)
    }

    /// Covers every durable copy and the saved session. The session matters: it makes this history
    /// of the disk newer than any other that branched from the same old copy.
    pub fn mark(&self) -> Mark {
        self.mark.max(Mark { session: self.saved.session, writes: 0 })
    }

    pub fn raise_mark(&mut self, mark: Mark) {
        self.mark = self.mark.max(mark);
    }

    /// The count of lapses, if the server has yet to claim its copies again after the last one.
    pub fn lapses_to_make_good(&self) -> Option<u32> {
        let State::Admitted { lapses } = self.state else { return None };
        (lapses != self.standing()?.lapses_made_good).then_some(lapses)
    }

    pub fn made_good(&mut self, lapses: u32) {
        self.identity.lapses_made_good = lapses;
    }

    pub fn on_admitted(&mut self, nonce: u64, admission: Admission) {
        if nonce != self.nonce || matches!(self.state, State::Admitted { .. }) {
            return;
        }
        match admission {
            Admission::Outdated { newest } => self.ask_anew(newest),
            Admission::Welcome { session, incarnation, lapses } => {
                tracing::info!(session, incarnation, lapses, "registered");
                self.identity = Identity { session, incarnation, ..self.identity };
                self.state = State::Admitted { lapses };
            }
        }
    }

    pub fn on_session_ended(&mut self, session: Session) {
        if matches!(self.state, State::Admitted { .. }) && session == self.identity.session {
            tracing::warn!(session, "the log has ended this server's session; registering again");
            self.ask_anew(session);
        }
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
        let mark = self.mark();
        let State::Asking { replaces, ask_at } = &mut self.state else { return None };
        (now >= *ask_at).then(|| {
            *ask_at = now + REPEAT_AFTER;
            let (location, nonce, replaces) = (self.location, self.nonce, *replaces);
            Registration { location, nonce, replaces, incarnation: self.saved.incarnation, mark }
        })
    }

    pub fn save_if_changed(&mut self, now: Time, jobs: &mut Jobs) {
        if self.identity != self.saved && self.saving.is_none() && now >= self.save_at {
            self.saving = Some(self.identity);
            jobs.submit(Job::SaveIdentity(self.identity), Purpose::Identity);
        }
    }

    pub fn on_saved(&mut self, now: Time, ok: bool) {
        match self.saving.take() {
            Some(identity) if ok => self.saved = identity,
            _ => self.save_at = now + REPEAT_AFTER,
        }
    }
}

#[cfg(test)]
mod tests {
    use chunkcast_wire::ServerId;

    use super::*;

    #[test]
    fn a_session_counts_only_once_it_is_on_the_disk() {
        let at = Location { server: ServerId(1), rack: 0, addr: "127.0.0.1:1".parse().unwrap() };
        let mut registrar = Registrar::new(at, Identity::default(), Mark::default(), 9);
        let first = registrar.take_registration(Time::ZERO).unwrap();
        registrar.on_admitted(first.nonce, Admission::Outdated { newest: 4 });
        let second = registrar.take_registration(Time::ZERO).unwrap();
        assert_eq!(second.replaces, 4);

        let welcome = Admission::Welcome { session: 5, incarnation: 5, lapses: 1 };
        registrar.on_admitted(second.nonce, welcome);
        registrar.save_if_changed(Time::ZERO, &mut Jobs::default());
        assert_eq!(registrar.session(), None);
        registrar.on_saved(Time::ZERO, true);
        assert_eq!((registrar.session(), registrar.mark().session), (Some(5), 5));
        assert_eq!(registrar.lapses_to_make_good(), Some(1));

        registrar.on_session_ended(4);
        assert_eq!(registrar.session(), Some(5));
        registrar.on_session_ended(5);
        assert_eq!(registrar.session(), None);
    }
}
