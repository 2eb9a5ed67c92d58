//! The long jobs that are under way, as `status` and its page show them.

use chunkcast_wire::{Advance, ClusterStatus};
use indicatif::{DecimalBytes, HumanCount, HumanDuration};
use serde_json::{Value, json};

use super::Probed;

const BYTES: &str = "bytes";
/// A century. The figure comes from servers, and a far larger one could not be shown.
const MAX_SECONDS: u64 = 100 * 365 * 24 * 3600;

pub struct Job {
    pub name: &'static str,
    unit: &'static str,
    /// `None` while it is not under way.
    pub advance: Option<Advance>,
}

pub fn jobs(status: &ClusterStatus, probed: &Probed) -> [Job; 5] {
    let advances = status.healing.advances;
    [
        ("rebuilding", "copies", advances.rebuilding),
        ("draining", "chunks", advances.draining),
        ("spreading", "copies", advances.spreading),
        ("levelling", BYTES, advances.levelling),
        ("scrubbing", BYTES, probed.scrubs.values().copied().reduce(Advance::beside)),
    ]
    .map(|(name, unit, advance)| Job { name, unit, advance })
}

/// A line for each, which begins with its line break.
pub fn lines(jobs: &[Job]) -> String {
    let line = |&Job { name, unit, advance }: &Job| {
        let Advance { done, left, seconds_left } = advance?;
        let total = done.saturating_add(left).max(1);
        let amount = match unit {
            BYTES => DecimalBytes(total).to_string(),
            _ => format!("{} {unit}", HumanCount(total)),
        };
        let time = seconds_left.map_or("time left unknown".into(), |seconds| {
            let left = std::time::Duration::from_secs(seconds.clamp(1, MAX_SECONDS));
            format!("{} left", HumanDuration(left))
        });
        let percent = u128::from(done) * 100 / u128::from(total);
        Some(format!("\nProgress {name}: {percent}% of {amount}, {time}"))
    };
    jobs.iter().filter_map(line).collect()
}

pub fn to_json(jobs: &[Job]) -> Value {
    jobs.iter().map(|job| (job.name, advance_json(job.advance, job.unit))).collect()
}

pub fn scrub_json(advance: Option<Advance>) -> Value {
    advance_json(advance, BYTES)
}

fn advance_json(advance: Option<Advance>, unit: &str) -> Value {
    advance.map_or(Value::Null, |Advance { done, left, seconds_left }| {
        json!({ "unit": unit, "done": done, "left": left, "seconds_left": seconds_left })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_jobs_under_way_get_a_line_whatever_their_figures() {
        let job = |name, unit, done, left, seconds_left| Job {
            name,
            unit,
            advance: (left > 0).then_some(Advance { done, left, seconds_left }),
        };
        let jobs = [
            job("rebuilding", "copies", 1000, 3000, Some(7200)),
            job("draining", "chunks", 0, 0, None),
            job("scrubbing", BYTES, 0, 5_000_000, None),
        ];
        assert_eq!(
            lines(&jobs),
            "\nProgress rebuilding: 25% of 4,000 copies, 2 hours left\
             \nProgress scrubbing: 0% of 5.00 MB, time left unknown"
        );
        let json = to_json(&jobs);
        assert_eq!(
            (&json["rebuilding"]["seconds_left"], &json["draining"]),
            (&json!(7200), &Value::Null)
        );
        assert!(
            lines(&[job("scrubbing", BYTES, u64::MAX, u64::MAX, Some(u64::MAX))])
                .ends_with("100 years left")
        );
    }
}
