//! `quota`: bounding the bytes under a prefix, and the warnings that come before a bound is reached.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chunkcast_client::{Client, Error, QuotaUse, Run};
use chunkcast_console::block_on;
use chunkcast_wire::{Quota, Restriction};
use indicatif::DecimalBytes;
use serde_json::{Value, json};

use crate::connection::{Connection, Patience};
use crate::{output, restrictions};

const ASK_THE_LOG_EVERY: Duration = Duration::from_millis(20);
/// A command that failed may have left the next serial at a server that is cut off. So the first order
/// only uses that serial up.
const ORDERS_PER_CHANGE: usize = 2;
/// A warning is not worth holding up a command for.
const PATIENCE_FOR_A_WARNING: Duration = Duration::from_millis(250);

#[derive(clap::Subcommand)]
#[command(after_help = "\
A quota counts the bytes of a run's chunks once, not their three copies, and nothing that is retired
or evicted. A write beyond it exits with 11. Nothing is ever deleted to meet a quota.")]
pub enum Command {
    /// Bound the bytes under a prefix. Needs an admin's key
    Set {
        /// A run: mx1 stands for all IDs that start with mx1/
        prefix: Run,
        /// Such as 5000000, 500GB or 2TiB
        #[arg(long, value_name = "N", value_parser = size)]
        bytes: u64,
        #[command(flatten)]
        patience: Patience,
    },
    /// Show quotas, and how much of each is used
    List {
        /// Only those that bound IDs which start with this
        #[arg(default_value = "")]
        prefix: String,
        #[command(flatten)]
        patience: Patience,
    },
    /// Lift the quota of a prefix. Needs an admin's key
    Remove {
        prefix: Run,
        #[command(flatten)]
        patience: Patience,
    },
}

impl Command {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let quotas = match self {
            Command::Set { prefix, bytes, patience } => {
                vec![set(connection, &prefix, Some(bytes), patience.timeout)?]
            }
            Command::List { prefix, patience } => {
                block_on(connection.connect(patience.timeout)?.quotas(&prefix))?
            }
            Command::Remove { prefix, patience } => {
                return set(connection, &prefix, None, patience.timeout).map(drop);
            }
        };
        if json {
            return output::json(&to_json(&quotas));
        }
        let row = |(it, bytes): (&QuotaUse, u64)| {
            let [used, bytes] = [it.used_bytes, bytes].map(|it| DecimalBytes(it).to_string());
            let used = if it.is_use_known { used } else { format!("at least {used}") };
            [it.run.prefix().into(), used, bytes, state(it).into()]
        };
        let rows = in_force(&quotas).map(row).collect();
        output::line(output::table(["PREFIX", "USED", "QUOTA", "STATE"], rows))
    }
}

/// Returns once the log goes by it. The voters take it there from their servers, after `recover` too.
fn set(
    connection: &Connection,
    run: &Run,
    bytes: Option<u64>,
    timeout: Duration,
) -> Result<QuotaUse> {
    let (client, file) = (connection.connect(timeout)?, connection.file()?);
    let (mut change, mut deadline) = (Change::to(bytes), None);
    loop {
        let logged = block_on(client.quotas(run.prefix()))?.into_iter().find(|it| it.run == *run);
        match logged {
            Some(logged) if change.is_done(logged.quota) => return Ok(logged),
            None if bytes.is_none() && change.orders == 0 => {
                return Err(crate::exit::bad_input(format_args!("{run} has never had a quota")));
            }
            _ if let Some(quota) = change.next_order(logged.as_ref().map(|it| it.quota)) => {
                deadline.take_if(|_| change.orders <= ORDERS_PER_CHANGE);
                restrictions::impose(&client, &file, &Restriction::Quota(run.clone(), quota))?;
            }
            _ => std::thread::sleep(ASK_THE_LOG_EVERY),
        }
        if Instant::now() > *deadline.get_or_insert(Instant::now() + timeout) {
            return Err(Error::Unavailable).context("the quota is saved, and not yet in force");
        }
    }
}

/// The orders of one command. Each has the command's own bound, since the one that it read may be
/// gone by the time that it arrives.
struct Change {
    bytes: Option<u64>,
    last: Option<Quota>,
    orders: usize,
}

impl Change {
    fn to(bytes: Option<u64>) -> Change {
        Change { bytes, last: None, orders: 0 }
    }

    fn is_done(&self, logged: Quota) -> bool {
        self.orders >= ORDERS_PER_CHANGE && self.last == Some(logged)
    }

    /// `None` until the log has the last order, or one that has overtaken it.
    fn next_order(&mut self, logged: Option<Quota>) -> Option<Quota> {
        if logged < self.last {
            return None;
        }
        let serial = logged.map_or(0, |it| it.serial).saturating_add(1);
        self.orders += 1;
        Some(*self.last.insert(Quota { serial, bytes: self.bytes }))
    }
}

/// Each with its bound.
pub fn in_force(quotas: &[QuotaUse]) -> impl Iterator<Item = (&QuotaUse, u64)> {
    quotas.iter().filter_map(|it| Some((it, it.quota.bytes?)))
}

fn state(it: &QuotaUse) -> &'static str {
    match it.quota.bytes {
        _ if !it.is_use_known => "unknown",
        Some(bytes) if it.used_bytes >= bytes => "full",
        _ if it.is_nearly_full() => "nearly-full",
        _ => "ok",
    }
}

pub fn to_json(quotas: &[QuotaUse]) -> Value {
    let describe = |(it, bytes): (&QuotaUse, u64)| json!({ "prefix": it.run.prefix(), "bytes": bytes, "used_bytes": it.used_bytes, "state": state(it) });
    in_force(quotas).map(describe).collect()
}

/// The quotas that bound IDs with this prefix, or none if the log is slow to say.
pub fn ask_briefly(client: &Client, prefix: &str) -> Option<Vec<QuotaUse>> {
    block_on(client.with_timeout(PATIENCE_FOR_A_WARNING).quotas(prefix)).ok()
}

pub fn warnings(quotas: &[QuotaUse]) -> impl Iterator<Item = String> {
    in_force(quotas).filter(|(it, _)| it.is_nearly_full()).map(|(it, bytes)| {
        let (prefix, used, bytes) =
            (it.run.prefix(), DecimalBytes(it.used_bytes), DecimalBytes(bytes));
        format!("warning: {prefix} has used {used} of its quota of {bytes}")
    })
}

/// For a command that writes under `prefix`.
pub fn warn(client: &Client, prefix: &str) {
    warnings(&ask_briefly(client, prefix).unwrap_or_default()).for_each(output::note);
}

fn size(text: &str) -> Result<u64, &'static str> {
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let (number, unit) = (number.trim_end(), unit.to_ascii_lowercase());
    let unit = unit.strip_suffix('b').unwrap_or(&unit);
    let power = |names: [&str; 6]| names.iter().position(|it| *it == unit).map(|it| it as u32);
    let decimal = power(["", "k", "m", "g", "t", "p"]).map(|it| 1000_u64.pow(it));
    let factor = decimal.or(power(["", "ki", "mi", "gi", "ti", "pi"]).map(|it| 1024_u64.pow(it)));
    let bytes = factor.and_then(|factor| match number.parse::<u64>() {
        Ok(whole) => whole.checked_mul(factor),
        Err(_) => {
            let bytes = number.parse::<f64>().ok().filter(|_| factor > 1)? * factor as f64;
            (0.0..u64::MAX as f64).contains(&bytes).then(|| bytes.round() as u64)
        }
    });
    bytes.ok_or("give a number of bytes, like 5000000, 500GB or 2TiB")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes a command to its end, and returns the bounds that the log went by meanwhile.
    fn finish(change: &mut Change, log: &mut Option<Quota>) -> Vec<Option<u64>> {
        let mut bounds = Vec::new();
        while !log.is_some_and(|it| change.is_done(it)) {
            *log = Some(change.next_order(*log).unwrap());
            bounds.extend(log.map(|it| it.bytes));
        }
        bounds
    }

    #[test]
    fn a_command_that_is_overtaken_brings_no_former_bound_back() {
        for wanted in [None, Some(5)] {
            let mut log = Some(Quota { serial: 2, bytes: Some(1000) });
            let (mut quick, mut slow) = (Change::to(wanted), Change::to(Some(1 << 30)));
            log = quick.next_order(log);
            let delayed = slow.next_order(log);
            assert_eq!(finish(&mut quick, &mut log), [wanted]);
            log = log.max(delayed);
            assert_ne!(log.unwrap().bytes, Some(1000));
            assert_eq!(finish(&mut slow, &mut log), [Some(1 << 30)]);
        }
    }

    #[test]
    fn sizes_have_decimal_and_binary_units() {
        let sizes = ["0", "5000000", "1.1GB", "500 gb", "2TiB", "7k"].map(|it| size(it).unwrap());
        assert_eq!(sizes, [0, 5_000_000, 1_100_000_000, 500_000_000_000, 2 << 40, 7000]);
        for bad in ["", "GB", "-1", "-1GB", "1.5", "1e9", "nan", "3 parsecs", "99999999PB", "1iB"] {
            assert!(size(bad).is_err(), "{bad}");
        }
    }
}
