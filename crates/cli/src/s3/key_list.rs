//! Reading the gateway's access keys.

use std::collections::{BTreeSet, HashMap};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use rustix::io::Errno;

const BYTE_ORDER_MARK: char = '\u{feff}';

/// One access key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Listed {
    pub id: String,
    pub secret: String,
    /// These two are of its chunkcast key, unless that is the gateway's own.
    pub path: Option<PathBuf>,
    pub content: Option<Vec<u8>>,
}

/// The keys of the lines that are sound, and what is wrong with the first other one.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KeyList {
    pub keys: BTreeSet<Listed>,
    pub mistake: Option<String>,
}

/// What each file held when it was last read. That stands in for a read while the process is out of
/// descriptors or memory, as long as the file is unchanged.
#[derive(Default)]
pub struct Copies(HashMap<PathBuf, (Stamp, Vec<u8>)>);

/// A file's inode, size and time of change.
type Stamp = (u64, u64, i64, i64);

impl Copies {
    fn read(&mut self, path: &Path) -> Result<Vec<u8>, String> {
        let explain = |error| format!("cannot read {}: {error}", path.display());
        let copy = self.0.remove(path);
        let about = fs::metadata(path).map_err(explain)?;
        if !about.is_file() {
            let path = path.display();
            return Err(format!("{path} must be a plain file, since it is read again for changes"));
        }
        let stamp = (about.ino(), about.size(), about.ctime(), about.ctime_nsec());
        let bytes = fs::read(path).or_else(|error| match (Errno::from_io_error(&error), copy) {
            (Some(Errno::MFILE | Errno::NFILE | Errno::NOMEM), Some((old, bytes)))
                if old == stamp =>
            {
                Ok(bytes)
            }
            _ => Err(explain(error)),
        })?;
        self.0.insert(path.into(), (stamp, bytes.clone()));
        Ok(bytes)
    }
}

impl KeyList {
    pub fn of_environment() -> KeyList {
        let word = |name| Some(env::var(name).ok()?.trim().to_owned()).filter(|it| !it.is_empty());
        let key = word("AWS_ACCESS_KEY_ID").zip(word("AWS_SECRET_ACCESS_KEY"));
        let key = key.map(|(id, secret)| Listed { id, secret, path: None, content: None });
        KeyList { keys: BTreeSet::from_iter(key), mistake: None }
    }

    /// The keys `in_use` that are gone, and those that are new. The file may be read while it is written,
    /// so each key changes only once this read and the one `before` agree on it.
    pub fn changes_to(
        &self,
        in_use: &BTreeSet<Listed>,
        before: &KeyList,
    ) -> (BTreeSet<Listed>, BTreeSet<Listed>) {
        let are_sound = self.mistake.is_none() && before.mistake.is_none();
        let gone = in_use.difference(&self.keys).filter(|it| !before.keys.contains(it));
        let new = self.keys.difference(in_use).filter(|it| are_sound && before.keys.contains(it));
        (gone.cloned().collect(), new.cloned().collect())
    }

    /// Also reads the chunkcast keys that the file names. A file that cannot be read lists no key.
    pub fn of_file(path: &Path, copies: &mut Copies) -> KeyList {
        let text = match copies.read(path) {
            Ok(bytes) if bytes.contains(&0) => {
                Err(format!("{} is UTF-16 or no text at all; save it as UTF-8", path.display()))
            }
            // A comment may be in any encoding.
            bytes => bytes.map(|it| String::from_utf8_lossy(&it).replace("\r\n", "\n")),
        };
        let mut list = KeyList { keys: BTreeSet::new(), mistake: text.clone().err() };
        let folder = path.parent().unwrap_or(Path::new(""));
        for (line, number) in text.unwrap_or_default().split(['\n', '\r']).zip(1_u64..) {
            // Files that were joined have a mark at the start of each.
            let line = line.trim_start_matches(BYTE_ORDER_MARK).trim();
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            let mistake = match parse_line(line, folder, copies) {
                Ok(key) => {
                    let is_repeat = list.keys.iter().any(|it| it.id == key.id);
                    let mistake = format!("the access key {} is listed twice", key.id);
                    list.keys.insert(key);
                    is_repeat.then_some(mistake)
                }
                Err(mistake) => Some(mistake),
            };
            if let Some(mistake) = mistake {
                list.mistake.get_or_insert(format!("{}, line {number}: {mistake}", path.display()));
            }
        }
        list
    }
}

fn parse_line(line: &str, folder: &Path, copies: &mut Copies) -> Result<Listed, String> {
    let (id, secret, path) = match Vec::from_iter(line.split_whitespace())[..] {
        [id, secret] => (id, secret, None),
        [id, secret, key] => (id, secret, Some(folder.join(key))),
        _ => return Err("write an ID, a secret and optionally a key's path".into()),
    };
    if line.contains(char::REPLACEMENT_CHARACTER) {
        return Err("it is not UTF-8".into());
    }
    if !id.starts_with(|first: char| first.is_alphanumeric() || first == '_') {
        return Err("an ID starts with a letter, a digit or _, and a comment with #".into());
    }
    // Two words get the gateway's own rights, so they must not be what is left of something else.
    let is_path = secret.to_lowercase().contains(".key") || folder.join(secret).exists();
    if path.is_none() && (is_path || secret.starts_with('#')) {
        return Err(
            "the second word is a path or a comment, so the ID or the secret is missing".into()
        );
    }
    let content = path.as_deref().map(|path| copies.read(path)).transpose()?;
    Ok(Listed { id: id.into(), secret: secret.into(), path, content })
}
