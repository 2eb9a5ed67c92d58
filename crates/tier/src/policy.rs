//! The policy file of `chunkcast tier`.

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use chunkcast_archive::Place;
use chunkcast_client::Run;
use serde::de::Error;
use serde::{Deserialize, Deserializer};

use crate::Risks;

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Policy {
    /// How often the runs are listed. 10 by default. Raise it for a hundred thousand runs in one folder.
    #[serde(rename = "every_s", deserialize_with = "seconds")]
    pub(crate) every: Duration,
    /// Above this share of the cluster's space, archived runs are evicted, oldest first. 0.8 by default.
    pub(crate) evict_above: f64,
    /// The share at which that stops. 0.7 by default.
    pub(crate) evict_down_to: f64,
    /// A table for each rule. The first that fits a run counts.
    #[serde(rename = "rule")]
    pub(crate) rules: Vec<Rule>,
}

impl Default for Policy {
    fn default() -> Policy {
        let every = Duration::from_secs(10);
        Policy { every, evict_above: 0.8, evict_down_to: 0.7, rules: Vec::new() }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Rule {
    /// Which runs are archived, each by itself: names between slashes, of which `*` stands for any.
    pub runs: String,
    /// A place, or several that must all have a run before it is evicted. Readers ask them in this
    /// order. A folder must exist.
    #[serde(deserialize_with = "places")]
    pub archive: Vec<String>,
    /// A run is sealed and archived once `tier` has seen it have no commit and no user for this long. A
    /// sealed run is archived at once.
    #[serde(rename = "archive_after_s", deserialize_with = "seconds")]
    pub archive_after: Duration,
    /// An archived run is evicted this long after its last commit. Never by default.
    #[serde(rename = "evict_after_s", deserialize_with = "seconds", default = "never")]
    pub evict_after: Duration,
    /// How often the evicted runs are read again. 30 days by default, and 0 is never.
    #[serde(rename = "scrub_every_s", deserialize_with = "seconds", default = "thirty_days")]
    pub scrub_every: Duration,
    /// Accepts a place on the root file system, or in memory.
    #[serde(default)]
    system_disk: bool,
    /// Accepts a bucket whose lifecycle rule will delete the archive.
    #[serde(default)]
    may_expire: bool,
}

fn places<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "archive must be a place, or a list of places")]
    enum Places {
        One(String),
        Several(Vec<String>),
    }
    Ok(match Places::deserialize(deserializer)? {
        Places::One(place) => vec![place],
        Places::Several(places) => places,
    })
}

fn thirty_days() -> Duration {
    Duration::from_secs(30 * 86_400)
}

fn seconds<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
    Duration::try_from_secs_f64(f64::deserialize(deserializer)?).map_err(D::Error::custom)
}

fn never() -> Duration {
    Duration::MAX
}

impl Rule {
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.runs.split_terminator('/')
    }

    pub fn risks(&self) -> Risks {
        Risks { system_disk: self.system_disk, may_expire: self.may_expire }
    }

    /// The places that must all have an evicted run. A rule with one place may have had another, where
    /// its earlier runs are.
    pub fn scrubbed_places(&self) -> &[String] {
        if self.archive.len() > 1 { &self.archive } else { &[] }
    }

    /// What all its runs start with.
    pub fn fixed_prefix(&self) -> String {
        self.names().take_while(|it| *it != "*").flat_map(|it| [it, "/"]).collect()
    }

    /// Whether `run` is one of its runs, or lies within or around one.
    pub fn concerns(&self, run: &Run) -> bool {
        self.names().zip(run.stem().split('/')).all(|(own, name)| own == "*" || own == name)
    }

    /// Whether no later rule scrubs `run`. A run around this rule's may have runs of later ones too.
    pub fn keeps_from_later_rules(&self, run: &Run) -> bool {
        let is_around = run.stem().split('/').count() < self.names().count();
        self.concerns(run) && !(is_around && self.scrub_every.is_zero())
    }

    /// Whether one of its runs could lie within one of the other's, or the other way round.
    fn nests_with(&self, other: &Rule) -> bool {
        let agree = |(one, other)| one == other || one == "*" || other == "*";
        self.names().count() != other.names().count() && self.names().zip(other.names()).all(agree)
    }
}

impl Policy {
    /// Folders are relative to the file's own.
    pub fn load(path: &Path) -> Result<Policy, String> {
        let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
        let policy = text.and_then(|text| Policy::parse(&text, path.parent().unwrap_or(path)));
        policy.map_err(|why| format!("{}: {why}", path.display()))
    }

    pub(crate) fn parse(text: &str, folder: &Path) -> Result<Policy, String> {
        let mut policy: Policy = toml::from_str(text).map_err(|error| error.to_string())?;
        if policy.rules.is_empty() {
            return Err("it needs a [[rule]] with runs, archive and archive_after_s".into());
        }
        if ![0.0, policy.evict_down_to, policy.evict_above, 1.0].is_sorted() {
            return Err("evict_down_to and evict_above must rise, from 0 to 1".into());
        }
        if !(0.1..=86_400.0).contains(&policy.every.as_secs_f64()) {
            return Err("every_s must be from 0.1 to 86400".into());
        }
        for rule in &policy.rules {
            let is_bad = |name: &str| name.is_empty() || name != "*" && name.contains('*');
            if rule.names().any(is_bad) || Run::new(&rule.runs).is_err() {
                return Err(format!("runs = {:?}: give whole names or *, like mx1/*/*", rule.runs));
            }
            if let Some(other) = policy.rules.iter().find(|other| rule.nests_with(other)) {
                return Err(format!(
                    "the runs of {:?} and {:?} nest, so sealing the outer would close the inner",
                    rule.runs, other.runs
                ));
            }
        }
        for Rule { archive, runs, .. } in &mut policy.rules {
            for place in archive.iter_mut() {
                if !place.contains("://") && !place.is_empty() {
                    *place = folder.join(&*place).display().to_string();
                }
                *place = Place::from_user(place).map_err(|error| error.to_string())?.to_string();
            }
            if archive.is_empty() || BTreeSet::from_iter(&*archive).len() < archive.len() {
                return Err(format!("runs = {runs:?}: name one place at least, and each once"));
            }
        }
        Ok(policy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_policy_that_could_do_harm_is_refused() {
        let rule =
            |runs| format!("[[rule]]\nruns = '{runs}'\narchive = 'tape'\narchive_after_s = 5\n");
        let parse = |text: String| Policy::parse(&text, Path::new("/etc"));
        assert_eq!(parse(rule("a/*") + &rule("b/*/*")).unwrap().rules[0].archive, ["/etc/tape"]);
        for (text, words) in [
            (String::new(), "needs a [[rule]]"),
            (rule("*") + &rule("b/*"), "nest"),
            (rule("run*"), "whole names"),
            (rule(""), "whole names"),
            (rule("*").replace("archive_after_s = 5", ""), "archive_after_s"),
            (rule("*").replace("= 5", "= -5"), "negative"),
            (rule("*").replace("'tape'", "[]"), "one place at least"),
            (rule("*").replace("'tape'", "['tape', '/etc/tape/']"), "each once"),
            (rule("*") + "evict_after = 9", "unknown field"),
            (format!("evict_above = 80\n{}", rule("*")), "from 0 to 1"),
        ] {
            let why = parse(text).unwrap_err();
            assert!(why.contains(words), "{why}");
        }
    }
}
