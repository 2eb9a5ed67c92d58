//! Reading chunks whose records a listing has given.
//!
//! A record's bytes never change, and holders that have changed show when they are asked. What a record
//! cannot tell is that its run has been retired since. So a majority is asked that, once for all the reads
//! of the run that are under way. The question touches no chunk's record.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use bytes::Bytes;
use chunkcast_wire::{ChunkId, Record, Retirable, WITHHELD_DIGEST, timeouts};
use futures_util::future::{BoxFuture, FutureExt, Shared};

use crate::core::{Call, Wanted};
use crate::{Client, Error};

/// With checks for more runs than this, those that no read uses are dropped.
const MAX_IDLE_CHECKS: usize = 1024;

impl Client {
    /// [`Self::get`] for a chunk that [`Self::list`] has given, without looking it up again.
    ///
    /// The answers are the same however old the record is: copies that have moved are found, and a
    /// retired run gives [`Error::Retired`]. Reads gain most when many run at once.
    pub async fn get_listed(&self, record: &Record) -> Result<Bytes, Error> {
        self.get_listed_range(record, Wanted::ALL.range).await
    }

    /// [`Self::get_range`] in the same way.
    pub async fn get_listed_range(
        &self,
        record: &Record,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        let id = &record.chunk.id;
        let run = Retirable::names_covering(id.as_str()).last().and_then(Retirable::from_name);
        let (Some(Retirable::Run(run)), false) = (run, record.chunk.digest == WITHHELD_DIGEST)
        else {
            return self.get_range(id.clone(), range).await;
        };
        let name = run.first_id();
        let check = self.run_checks().of(&name);
        let questions_before = check.questions();
        // After this long `get` does without a majority too.
        let client = self.with_timeout(self.timeout().min(timeouts::SLOW_LOCATE));
        let question = async move { matches!(client.locate(name).await, Err(Error::Retired)) };
        let is_retired = check.is_retired(questions_before, question);
        let read = self.read(&record.chunk.id, range, |wanted| {
            Call::GetListed(Box::new(record.clone()), wanted)
        });
        // A later question serves more reads, but a lone read need not wait for one after the other.
        let (read, is_retired) = match Arc::strong_count(&check) {
            1 => tokio::join!(read, is_retired),
            _ => (Ok(read.await?), is_retired.await),
        };
        if is_retired { Err(Error::Retired) } else { read }
    }

    /// The same without asking whether the run was retired, for a read that has just got the record.
    pub async fn get_located_range(
        &self,
        record: &Record,
        range: Range<u64>,
    ) -> Result<Bytes, Error> {
        if record.chunk.digest == WITHHELD_DIGEST {
            return self.get_range(record.chunk.id.clone(), range).await;
        }
        self.read(&record.chunk.id, range, |wanted| {
            Call::GetListed(Box::new(record.clone()), wanted)
        })
        .await
    }
}

/// By the run's name.
#[derive(Default)]
pub(crate) struct RunChecks(Mutex<HashMap<ChunkId, Weak<RunCheck>>>);

impl RunChecks {
    fn of(&self, run: &ChunkId) -> Arc<RunCheck> {
        let mut checks = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        checks.get(run).and_then(Weak::upgrade).unwrap_or_else(|| {
            if checks.len() >= MAX_IDLE_CHECKS.max(checks.capacity()) {
                checks.retain(|_, check| check.strong_count() > 0);
            }
            let check = Arc::default();
            checks.insert(run.clone(), Arc::downgrade(&check));
            check
        })
    }
}

/// Whether the run was retired. Every read that waits for it drives it, so none depends on another
/// being polled.
type Question = Shared<BoxFuture<'static, bool>>;

/// How many questions have been begun, and the last of them.
#[derive(Default)]
struct RunCheck(Mutex<(u64, Option<Question>)>);

impl RunCheck {
    fn questions(&self) -> u64 {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).0
    }

    /// The answer to any question after the first so many. `question` is put only if no other read's is.
    async fn is_retired(
        &self,
        questions_before: u64,
        question: impl Future<Output = bool> + Send + 'static,
    ) -> bool {
        let (seen, last) = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        if let Some(last) = last {
            let is_retired = last.await;
            if is_retired || seen > questions_before {
                return is_retired;
            }
        }
        let next = {
            let (begun, last) = &mut *self.0.lock().unwrap_or_else(PoisonError::into_inner);
            match last {
                Some(next) if *begun > seen => next.clone(),
                _ => {
                    *begun += 1;
                    last.insert(question.boxed().shared()).clone()
                }
            }
        };
        next.await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn one_question_serves_the_reads_that_began_before_it_and_no_others() {
        let check = RunCheck::default();
        let slowly = |answer| async move {
            tokio::task::yield_now().await;
            answer
        };
        let unasked = async { unreachable!("the first read's question will do") };
        let answers = tokio::join!(
            biased;
            check.is_retired(0, slowly(false)),
            check.is_retired(0, unasked),
            check.is_retired(1, slowly(true)),
        );
        assert_eq!((answers, check.questions()), ((false, false, true), 2));
    }

    #[test]
    fn a_read_does_not_wait_for_one_that_is_no_longer_polled() {
        let check = RunCheck::default();
        let (voter, answer) = tokio::sync::oneshot::channel();
        let mut ahead = Box::pin(check.is_retired(0, async { answer.await.unwrap() }));
        assert_eq!(ahead.as_mut().now_or_never(), None);
        voter.send(false).unwrap();
        assert_eq!(check.is_retired(1, async { true }).now_or_never(), Some(true));
    }
}
