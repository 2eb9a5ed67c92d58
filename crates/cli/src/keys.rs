//! `keys`: making, listing and revoking a cluster's keys.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use chunkcast_client::Client;
use chunkcast_net::keys::{self, Authority, IssuedKey, Limits, Unconfirmed};
use chunkcast_net::{ClusterFile, Credential};
use chunkcast_wire::{KeyFingerprint, Role, Run, SignedRestriction};
use serde_json::json;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

use crate::connection::{Connection, Patience, seconds};
use crate::exit::bad_input;
use crate::{output, restrictions};

/// The start of the year 10,000, in seconds since 1970.
const END_OF_DATES: u64 = 253_402_300_800;

#[derive(clap::Subcommand)]
pub enum Keys {
    /// Make the authority, and keys for every listed server, a writer, a reader and an admin
    Create,
    /// Issue one more key, and print its path. Needs the authority in the cluster's key folder
    Issue(Issue),
    /// List the clients' keys, with their limits and whether they are revoked
    List {
        /// List the servers' keys instead
        #[arg(long)]
        servers: bool,
        /// How long to wait for the servers' word on revocations
        #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = seconds)]
        timeout: Duration,
    },
    /// Withdraw a key from the running cluster, for ever. For a server's key, and an admin's with no
    /// prefixes, this needs the authority in the cluster's key folder
    Revoke {
        /// As `keys list` shows it, or the path of the key's file, or server:N for all keys of a server
        name: String,
        #[command(flatten)]
        patience: Patience,
    },
}

#[derive(clap::Args)]
pub struct Issue {
    /// writer, reader, admin or server:N
    #[arg(value_parser = role)]
    role: Role,
    /// Write NAME.key, beside the role's usual key
    #[arg(long)]
    name: Option<String>,
    /// The key works only in this run: mx1 stands for all IDs that start with mx1/. Repeatable
    #[arg(long, requires = "name")]
    prefix: Vec<Run>,
    /// When the key stops working: 2027-06-30 (at the end of that day, in UTC),
    /// 2027-06-30T08:00:00Z, 2027-06-30T08:00:00+02:00, or a span from now such as 90d or 12h
    #[arg(long, requires = "name", value_name = "WHEN", value_parser = expiry)]
    expires: Option<u64>,
    /// Keys of one beamline get one share of the cluster and one line in its metrics [default: the
    /// first prefix up to its first slash, or else the key's name]
    #[arg(long, requires = "name", value_name = "NAME")]
    beamline: Option<String>,
}

impl Keys {
    pub fn run(self, connection: &Connection, json: bool) -> Result<()> {
        let file = connection.file()?;
        match self {
            Keys::Create => {
                issue_to_servers(&keys::create(&file.keys, file.id)?, &file)?;
                output::line(file.keys.display())
            }
            Keys::Issue(Issue { role, name, prefix: prefixes, expires, beamline }) => {
                let authority = Authority::load(&file.keys)?;
                let limits = Limits { prefixes, expires, beamline };
                let path = match name {
                    Some(name) => authority.issue_limited(role, &name, limits)?,
                    None => authority.issue(role)?,
                };
                output::line(path.display())
            }
            Keys::List { servers, timeout } => list(connection, &file, servers, timeout, json),
            Keys::Revoke { name, patience } => revoke(connection, &file, &name, patience.timeout),
        }
    }
}

pub fn issue_to_servers(authority: &Authority, file: &ClusterFile) -> Result<()> {
    for at in &file.servers {
        authority.issue(Role::Server(at.server))?;
    }
    Ok(())
}

fn list(
    connection: &Connection,
    file: &ClusterFile,
    servers: bool,
    timeout: Duration,
    json: bool,
) -> Result<()> {
    let mut issued = keys::issued(&file.keys)?;
    issued.retain(|key| matches!(key.role, Role::Server(_)) == servers);
    let imposed = connection.connect(timeout).and_then(|it| Ok(restrictions::gather(&it, file)?));
    if let Err(error) = &imposed {
        output::note(format_args!("No server has said which keys are revoked: {error}"));
    }
    let credential = Credential::load(connection.key(file)).ok();
    let calendar = UNIX_EPOCH.elapsed().unwrap_or_default();
    let (mut objects, mut rows) = (Vec::new(), Vec::new());
    for key in issued {
        let grant = key.grant.as_ref();
        // These servers know nothing of another cluster's key.
        let is_ours = credential.as_ref().is_some_and(|it| key.has_authority_of(it));
        let revoked = imposed
            .as_ref()
            .ok()
            .filter(|_| is_ours)
            .map(|all| all.iter().any(|it| key.is_revoked_by(it)));
        let state = match revoked {
            Some(true) => "revoked",
            _ if grant.is_some_and(|it| it.has_expired(calendar)) => "expired",
            Some(false) => "valid",
            None => "unknown",
        };
        let role = match key.role {
            Role::Server(server) => server.to_string(),
            client => format!("{client:?}").to_lowercase(),
        };
        let prefixes = Vec::from_iter(grant.iter().flat_map(|it| &it.prefixes).map(Run::prefix));
        let beamline = grant.map(|it| it.beamline.clone());
        let expires = grant.and_then(|it| it.expires).map(date);
        objects.push(json!({
            "name": key.name,
            "role": role,
            "prefixes": prefixes,
            "beamline": beamline,
            "expires": expires,
            "revoked": revoked,
            "state": state,
        }));
        let prefixes = if prefixes.is_empty() { "all".into() } else { output::list(prefixes) };
        let (beamline, expires) =
            (beamline.unwrap_or("-".into()), expires.unwrap_or("never".into()));
        rows.push([key.name, role, prefixes, beamline, expires, state.into()]);
    }
    let heading = ["NAME", "ROLE", "PREFIXES", "BEAMLINE", "EXPIRES", "STATE"];
    if json { output::json(&objects) } else { output::line(output::table(heading, rows)) }
}

fn revoke(
    connection: &Connection,
    file: &ClusterFile,
    name: &str,
    timeout: Duration,
) -> Result<()> {
    let named = match name.contains(['/', '.']) {
        true => vec![IssuedKey::load(Path::new(name))?],
        false => keys_named(keys::issued(&file.keys)?, name)?,
    };
    if named.is_empty() {
        return Err(bad_input(format_args!(
            "no key is named {name:?}; `keys list` and `keys list --servers` show those that there are"
        )));
    }
    let client = connection.connect(timeout)?;
    let credential = Credential::load(connection.key(file))?;
    let (named, foreign): (Vec<_>, Vec<_>) =
        named.into_iter().partition(|key| key.has_authority_of(&credential));
    if named.is_empty() {
        return Err(bad_input(format_args!(
            "{name} is not revoked: it is a key of another cluster, or from before this cluster's new \
             keys. Pass its own cluster's file as --cluster"
        )));
    } else if !foreign.is_empty() {
        output::note(format_args!(
            "Another authority's key is also named {name}. It is left alone."
        ));
    }
    let own = IssuedKey::load(&connection.key(file))?;
    if own.role == Role::Admin && named.iter().any(|key| key.revocation() == own.revocation()) {
        return Err(bad_input(
            "this would revoke the key in use; issue another admin's key, and pass that as --key",
        ));
    }
    let (of_servers, named): (Vec<_>, Vec<_>) =
        named.into_iter().partition(|key| matches!(key.role, Role::Server(_)));
    if !of_servers.is_empty() {
        withdraw(&client, file, of_servers.iter().map(|key| key.fingerprint).collect())?;
    }
    for key in &named {
        restrictions::impose(&client, file, &key.revocation())?;
    }
    let is_unlimited = |key: &IssuedKey| key.grant.as_ref().is_none_or(|it| it.prefixes.is_empty());
    for key in named.iter().filter(|key| key.role == Role::Admin && is_unlimited(key)) {
        let dismiss =
            || restrictions::dismiss(&client, file, &Authority::load(&file.keys)?, key.fingerprint);
        dismiss().with_context(|| {
            format!("{name} can still give orders through a server that missed this, so repeat it")
        })?;
    }
    output::note(format_args!("{name} is revoked."));
    Ok(())
}

/// First passes on what earlier attempts left, since clients that heard of that take no key without it.
fn withdraw(client: &Client, file: &ClusterFile, keys: BTreeSet<KeyFingerprint>) -> Result<()> {
    let (authority, unconfirmed) = (Authority::load(&file.keys)?, Unconfirmed(&file.keys));
    let confirm = |order: &SignedRestriction| {
        restrictions::pass_on(client, file, order).map(|()| unconfirmed.remove(order))
    };
    let (earlier, order) = (unconfirmed.among(&keys), authority.withdraw(keys)?);
    client.shun([&order.restriction]);
    restrictions::hear_most_servers(client, file)
        .context("nothing was sent, since the new secret could reach a server that is revoked")?;
    earlier.iter().try_for_each(confirm)?;
    if let Err(error) = unconfirmed.add(&order) {
        output::note(format_args!(
            "If this fails, restart the clients that cannot write once it is repeated: {error}"
        ));
    }
    confirm(&order)
}

/// A revocation is for ever, so a key that was renamed to succeed another does not go with it unasked.
fn keys_named(issued: Vec<IssuedKey>, name: &str) -> Result<Vec<IssuedKey>> {
    let server = name.parse().map(Role::Server).ok();
    let (named, others): (Vec<_>, Vec<_>) =
        issued.into_iter().partition(|key| key.name == name || Some(key.role) == server);
    let is_named = |other: &&IssuedKey| named.iter().any(|it| it.fingerprint == other.fingerprint);
    match others.iter().find(is_named) {
        Some(IssuedKey { name: other, .. }) if named.len() > 1 => Err(bad_input(format_args!(
            "nothing is revoked: {name} stands for several keys, and one of them is also named {other}. \
             Leave that key in the keys folder only as {other}.key, and revoke each by its own name"
        ))),
        _ => Ok(named),
    }
}

fn role(name: &str) -> Result<Role, &'static str> {
    match name {
        "writer" => Ok(Role::Writer),
        "reader" => Ok(Role::Reader),
        "admin" => Ok(Role::Admin),
        _ => name.parse().map(Role::Server).map_err(|_| "use writer, reader, admin or server:N"),
    }
}

fn date(seconds: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_secs(seconds.min(END_OF_DATES - 1));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// In seconds since 1970.
fn expiry(text: &str) -> Result<u64, &'static str> {
    let now = SystemTime::now();
    let with_offset = |text: &str| OffsetDateTime::parse(text, &Rfc3339).ok().map(SystemTime::from);
    let parse = |text: &str| with_offset(text).or_else(|| with_offset(&format!("{text}Z")));
    let end_of_day = || Some(parse(&format!("{text}T23:59:59"))? + Duration::from_secs(1));
    let after_span = || now.checked_add(humantime::parse_duration(text).ok()?);
    let time = parse(text).or_else(end_of_day).or_else(after_span);
    let time = time.ok_or("give a time like 2027-06-30, 2027-06-30T08:00:00Z or 90d")?;
    let seconds = time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64().ceil() as u64;
    match seconds {
        _ if time <= now => Err("that time has passed"),
        ..=END_OF_DATES => Ok(seconds),
        _ => Err("that is too far away; leave it out for a key that never expires"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_in_its_own_zone_or_else_in_utc() {
        for (text, meant) in [
            ("2999-06-30T08:00:00.123456+09:00", "2999-06-29T23:00:01Z"),
            ("2999-06-30T08:00:00+05:30", "2999-06-30T02:30:00Z"),
            ("2999-06-30 08:00:00-07:00", "2999-06-30T15:00:00Z"),
            ("2999-06-30 08:00:00", "2999-06-30T08:00:00Z"),
        ] {
            assert_eq!(expiry(text).map(date).as_deref(), Ok(meant), "{text}");
        }
        for bad in ["2999-06-30T08:00:00.5+0900", "2999-06-30T08:00:00.5+JST", "1900-01-01"] {
            assert!(expiry(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn a_key_lasts_through_the_day_that_is_named() {
        assert_eq!(expiry("2999-06-30").map(date).unwrap(), "2999-07-01T00:00:00Z");
        assert_eq!(expiry("2999-06-30T08:00:00Z").map(date).unwrap(), "2999-06-30T08:00:00Z");
        assert!(expiry("90d").is_ok());
        for bad in ["2001-01-01", "0s", "soon", "", "99999y", "2999-02-30", "500000000000y"] {
            assert!(expiry(bad).is_err(), "{bad}");
        }
    }
}
