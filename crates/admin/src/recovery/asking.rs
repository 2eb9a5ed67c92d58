//! How the command's steps reach the world: as effects, whose answers they await.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use chunkcast_wire::{Addr, Location, RecoveryRequest, Refusal, Reply, Request, ServerId, Time};

/// Each takes a file descriptor, and its time to answer must not run while it waits for one.
const MAX_ASKED_AT_ONCE: usize = 512;
pub const POLL_EVERY: Duration = Duration::from_millis(100);

/// Each effect with a token must be answered once.
#[derive(Debug)]
pub enum Effect {
    /// Send this to the server or voter at `addr`, who must have the key of `server`.
    Ask { token: u64, server: ServerId, addr: Addr, request: Request, within: Duration },
    /// Answer [`Reply::Done`] if the machine refuses a connection to `addr`.
    Knock { token: u64, addr: Addr, within: Duration },
    /// Answer [`Reply::Done`] if the operator agrees, and otherwise drop the core.
    Confirm { token: u64, question: String },
    /// Progress and advice.
    Note(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Silence {
    /// The key is refused.
    Denied,
    Unanswered,
}

pub type Answer = Result<Reply, Silence>;

#[derive(Clone)]
pub struct Asking {
    pub timeout: Duration,
    turn: Rc<RefCell<Turn>>,
}

#[derive(Default)]
struct Turn {
    now: Time,
    wake_at: Time,
    last_token: u64,
    effects: Vec<Effect>,
    answers: BTreeMap<u64, Answer>,
}

impl Asking {
    pub fn new(timeout: Duration) -> Asking {
        Asking { timeout, turn: Rc::default() }
    }

    pub fn on_answer(&self, token: u64, answer: Answer) {
        self.turn.borrow_mut().answers.insert(token, answer);
    }

    pub fn begin_turn(&self, now: Time) {
        let turn = &mut *self.turn.borrow_mut();
        (turn.now, turn.wake_at) = (now, Time::NEVER);
    }

    pub fn end_turn(&self, effects: &mut Vec<Effect>) -> Time {
        let turn = &mut *self.turn.borrow_mut();
        effects.append(&mut turn.effects);
        turn.wake_at
    }

    pub fn now(&self) -> Time {
        self.turn.borrow().now
    }

    pub fn note(&self, text: impl Display) {
        self.turn.borrow_mut().effects.push(Effect::Note(text.to_string()));
    }

    pub async fn pause(&self) {
        let until = self.now() + POLL_EVERY;
        poll_fn(|_| {
            let turn = &mut *self.turn.borrow_mut();
            if turn.now >= until {
                return Poll::Ready(());
            }
            turn.wake_at = turn.wake_at.min(until);
            Poll::Pending
        })
        .await
    }

    async fn answer_to(&self, effect: impl FnOnce(u64) -> Effect) -> Answer {
        let token = {
            let turn = &mut *self.turn.borrow_mut();
            turn.last_token += 1;
            turn.effects.push(effect(turn.last_token));
            turn.last_token
        };
        poll_fn(|_| {
            self.turn.borrow_mut().answers.remove(&token).map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    pub async fn confirm(&self, question: String) {
        let _agreed = self.answer_to(|token| Effect::Confirm { token, question }).await;
    }

    pub async fn is_refused_at(&self, addr: Addr) -> bool {
        self.answer_to(|token| Effect::Knock { token, addr, within: self.timeout }).await.is_ok()
    }

    pub async fn ask(&self, at: Location, request: Request) -> Answer {
        let (server, addr, within) = (at.server, at.addr, self.timeout);
        self.answer_to(|token| Effect::Ask { token, server, addr, request, within }).await
    }

    pub async fn ask_voter(&self, at: Location, request: Request, within: Duration) -> Answer {
        let (server, addr) = (at.server, at.voter_addr());
        self.answer_to(|token| Effect::Ask { token, server, addr, request, within }).await
    }

    /// Repeats the request while the server is busy with it, for as long as a server has to answer.
    pub async fn insist(&self, at: Location, request: &RecoveryRequest) -> Answer {
        let deadline = self.now() + self.timeout;
        loop {
            match self.ask(at, Request::Recovery(request.clone())).await {
                Ok(Reply::Refused(Refusal::Busy)) if self.now() < deadline => self.pause().await,
                answer => return answer,
            }
        }
    }
}

/// Runs these side by side, and returns their results in order. Each is polled in every turn.
pub async fn each<F: Future>(tasks: impl IntoIterator<Item = F>) -> Vec<F::Output> {
    let (mut waiting, mut open, mut done) =
        (tasks.into_iter().enumerate(), Vec::new(), BTreeMap::new());
    poll_fn(|context| {
        let mut is_open = |(place, task): &mut (usize, std::pin::Pin<Box<F>>)| {
            task.as_mut().poll(context).map(|output| done.insert(*place, output)).is_pending()
        };
        open.retain_mut(&mut is_open);
        while open.len() < MAX_ASKED_AT_ONCE
            && let Some((place, task)) = waiting.next()
        {
            let mut task = (place, Box::pin(task));
            if is_open(&mut task) {
                open.push(task);
            }
        }
        if open.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    done.into_values().collect()
}
