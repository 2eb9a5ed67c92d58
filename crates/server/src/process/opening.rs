//! Opening a server's disks side by side, so that one that hangs keeps no other out.

use std::sync::mpsc;
use std::time::Duration;

use chunkcast_store::Pulse;

use super::{ServerError, spawn};

/// Time is counted in waits of this length, so that a process that stood still blames no disk.
const TICK: Duration = Duration::from_millis(100);

/// Runs each opener on a thread of its own. One whose pulse has stopped for `patience` gives `None`,
/// and is left behind. While none has succeeded there is nothing to go on with, so all are waited for.
pub fn open_side_by_side<T: Send + 'static, E: Send + 'static>(
    openers: Vec<(Pulse, impl FnOnce() -> Result<T, E> + Send + 'static)>,
    patience: Duration,
) -> Result<Vec<Option<Result<T, E>>>, ServerError> {
    let (report, reports) = mpsc::channel();
    let (mut results, mut waits) = (Vec::new(), Vec::new());
    for (place, (pulse, open)) in openers.into_iter().enumerate() {
        let report = report.clone();
        spawn("open-disk", move || drop(report.send((place, open()))))?;
        results.push(None);
        waits.push((pulse, Duration::ZERO));
    }
    while results.iter().any(Option::is_none) {
        if let Ok((place, result)) = reports.recv_timeout(TICK) {
            results[place] = Some(result);
            continue;
        }
        let mut is_worth_waiting = !results.iter().flatten().any(Result::is_ok);
        for ((pulse, waited), _) in waits.iter_mut().zip(&results).filter(|(_, it)| it.is_none()) {
            *waited = if pulse.take() { Duration::ZERO } else { *waited + TICK };
            is_worth_waiting |= *waited < patience;
        }
        if !is_worth_waiting {
            break;
        }
    }
    Ok(results)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_hangs_is_left_out_and_one_that_advances_is_waited_for() {
        let (_never, hang) = mpsc::channel::<()>();
        let [hung, quick, slow] = [0; 3].map(|_| Pulse::default());
        let advance = {
            let pulse = slow.clone();
            move || {
                for _ in 0..400 {
                    pulse.beat();
                    std::thread::sleep(TICK / 10);
                }
                Ok(2)
            }
        };
        type Opener = Box<dyn FnOnce() -> Result<u8, ()> + Send>;
        let openers: Vec<(Pulse, Opener)> = vec![
            (hung, Box::new(move || hang.recv().map(|()| 0).map_err(drop))),
            (quick, Box::new(|| Ok(1))),
            (slow, Box::new(advance)),
        ];
        assert_eq!(
            open_side_by_side(openers, TICK * 30).unwrap(),
            [None, Some(Ok(1)), Some(Ok(2))]
        );
    }
}
