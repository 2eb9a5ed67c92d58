//! Where an archive is, as a user names it and the log keeps it.

use std::fmt;
use std::path::{self, Component, Path, PathBuf};

use chunkcast_wire::MAX_PLACE_BYTES;

use crate::{Error, is_plain};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Place {
    /// An absolute path.
    Folder(PathBuf),
    /// The prefix is empty, or ends with a slash.
    Bucket { bucket: String, prefix: String, endpoint: Option<String>, region: Option<String> },
}

/// The first of these variables that is set.
pub(crate) fn variable(names: &[&str]) -> Option<String> {
    names.iter().find_map(|name| std::env::var(name).ok().filter(|it| !it.is_empty()))
}

/// A path with `..` works only as long as each folder that it passes through is there.
fn without_detour(path: &Path) -> std::io::Result<PathBuf> {
    let parts = Vec::from_iter(path.components());
    let end = parts.iter().rposition(|it| *it == Component::ParentDir).unwrap_or(0);
    let mut direct = PathBuf::from_iter(&parts[..=end]).canonicalize()?;
    direct.extend(&parts[end + 1..]);
    Ok(direct)
}

impl Place {
    /// As a user gives it. What it leaves to the working folder or the environment is filled in, so
    /// that every reader finds the same place.
    pub fn from_user(text: &str) -> Result<Place, Error> {
        let mut place = Place::parse(text)?;
        if let Place::Folder(root) = &mut place {
            *root = without_detour(root).map_err(|it| Error::BadPlace(format!("{text}: {it}")))?;
        }
        if let Place::Bucket { endpoint, region, .. } = &mut place {
            *endpoint = endpoint.take().or(variable(&[
                "AWS_ENDPOINT_URL_S3",
                "AWS_ENDPOINT_URL",
                "AWS_ENDPOINT",
            ]));
            *region = region.take().or(variable(&["AWS_REGION", "AWS_DEFAULT_REGION"]));
        }
        Place::parse(&place.to_string())
    }

    /// As the log has it.
    pub fn parse(text: &str) -> Result<Place, Error> {
        let bad =
            |why: &str| Error::BadPlace(format!("{text:?} is no place for an archive: {why}"));
        if text.len() > MAX_PLACE_BYTES || text.chars().any(char::is_control) {
            return Err(bad("it is too long, or has a control character"));
        }
        let Some((scheme, rest)) = text.split_once("://") else {
            if text.starts_with("s3:") {
                return Err(bad("give a folder, or s3://BUCKET/PREFIX"));
            }
            let path = path::absolute(text).map_err(|error| bad(&error.to_string()))?;
            path.to_str().ok_or_else(|| bad("its path is not UTF-8"))?;
            return Ok(Place::Folder(path.components().collect()));
        };
        let (path, options) = rest.split_once('?').unwrap_or((rest, ""));
        let path = path.trim_end_matches('/');
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let is_word =
            |it: &str| it.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_".contains(&it));
        if scheme != "s3" || !is_plain(path) || !is_word(bucket) {
            return Err(bad("give a folder, or s3://BUCKET/PREFIX"));
        }
        let is_endpoint = |it: &str| {
            let is_bare =
                it.bytes().all(|it| it.is_ascii_alphanumeric() || b".-_:/[]".contains(&it));
            is_bare
                && url::Url::parse(it).is_ok()
                && ["http://", "https://"].iter().any(|start| it.starts_with(start))
        };
        let (mut endpoint, mut region) = (None, None);
        for option in options.split_terminator('&') {
            match option.split_once('=') {
                Some(("endpoint", it)) if is_endpoint(it) => {
                    endpoint = Some(it.trim_end_matches('/').into())
                }
                Some(("region", it)) if is_word(it) => region = Some(it.into()),
                _ => return Err(bad("its options are endpoint=https://HOST:PORT and region=NAME")),
            }
        }
        let prefix = if prefix.is_empty() { String::new() } else { format!("{prefix}/") };
        Ok(Place::Bucket { bucket: bucket.into(), prefix, endpoint, region })
    }

    /// How messages name an object here.
    pub fn name_of(&self, key: &str) -> String {
        match self {
            Place::Folder(root) => root.join(key).display().to_string(),
            Place::Bucket { bucket, prefix, .. } => format!("s3://{bucket}/{prefix}{key}"),
        }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Place::Folder(root) => root.display().fmt(f),
            Place::Bucket { endpoint, region, .. } => {
                f.write_str(self.name_of("").trim_end_matches('/'))?;
                let mut mark = '?';
                for (name, value) in [("endpoint", endpoint), ("region", region)] {
                    if let Some(value) = value {
                        write!(f, "{}{name}={value}", std::mem::replace(&mut mark, '&'))?;
                    }
                }
                Ok(())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_place_has_one_spelling_and_no_password() {
        for (given, kept) in [
            ("/tape//a/", "/tape/a"),
            ("s3://b/", "s3://b"),
            (
                "s3://b/x/y/?region=r&endpoint=http://h:9/",
                "s3://b/x/y?endpoint=http://h:9&region=r",
            ),
        ] {
            assert_eq!(Place::parse(given).unwrap().to_string(), kept);
        }
        for bad in
            ["", "gs://b", "s3://", "s3://b/../c", "s3://b?x=1", "s3://b?endpoint=http://u:p@h"]
        {
            assert!(Place::parse(bad).is_err(), "{bad}");
        }
    }
}
