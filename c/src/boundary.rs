//! What crosses between C and Rust: statuses, their words, and strings. A panic does not.

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char};
use std::fmt::Display;
use std::panic::{AssertUnwindSafe, catch_unwind};

use chunkcast_client::{ChunkId, ConnectError, Error, ErrorKind};

pub type Status = i32;
pub const ENDED: Status = -2;
pub const NOTHING_NEW: Status = -1;
pub const OK: Status = 0;

pub type Outcome<T = ()> = Result<T, Failure>;

#[derive(Clone, Debug)]
pub struct Failure {
    pub status: Status,
    pub words: CString,
}

impl Failure {
    pub fn new(kind: ErrorKind, words: impl Display) -> Failure {
        let words = CString::new(words.to_string().replace('\0', "")).unwrap_or_default();
        Failure { status: kind as Status, words }
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        Failure::new(error.kind(), error)
    }
}

impl From<ConnectError> for Failure {
    fn from(error: ConnectError) -> Failure {
        Failure::new(error.kind(), error)
    }
}

/// What a callback is told. The words live as long as `outcome`.
pub fn told(outcome: &Outcome) -> (Status, *const c_char) {
    match outcome {
        Ok(()) => (OK, c"".as_ptr()),
        Err(failure) => (failure.status, failure.words.as_ptr()),
    }
}

pub fn bad_input(problem: impl Display) -> Failure {
    Failure::new(ErrorKind::BadInput, problem)
}

thread_local! {
    static LAST_ERROR: RefCell<CString> = RefCell::default();
}

/// The body of every function that can fail.
pub fn guarded(body: impl FnOnce() -> Outcome) -> Status {
    let outcome = catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|panic| {
        let words = panic.downcast_ref::<String>().map(String::as_str);
        let words = words.or(panic.downcast_ref().copied()).unwrap_or_default();
        Err(Failure::new(ErrorKind::Other, format_args!("a bug in chunkcast: {words}")))
    });
    let Err(Failure { status, words }) = outcome else { return OK };
    // It is gone if the caller is a destructor that runs as its thread ends.
    let _ = LAST_ERROR.try_with(|last| last.replace(words));
    status
}

/// For a pointer that must not be NULL.
pub fn given<T>(argument: Option<T>, name: &str) -> Outcome<T> {
    argument.ok_or_else(|| bad_input(format_args!("`{name}` is NULL")))
}

/// A `const char *` that is NULL or valid for the call. Only C makes one.
#[derive(Clone, Copy, Default)]
#[repr(transparent)]
pub struct Text(*const c_char);

impl Text {
    pub fn bytes(&self) -> Option<&[u8]> {
        // SAFETY: the header asks for a string that ends with a zero byte.
        (!self.0.is_null()).then(|| unsafe { CStr::from_ptr(self.0) }.to_bytes())
    }

    pub fn string(&self, name: &str) -> Outcome<&str> {
        str::from_utf8(given(self.bytes(), name)?)
            .map_err(|_| bad_input(format_args!("`{name}` is not UTF-8")))
    }

    pub fn id(&self) -> Outcome<ChunkId> {
        ChunkId::new(self.string("id")?).map_err(bad_input)
    }
}

/// Refuses what can be no buffer.
pub fn check_buffer(start: *const u8, size: usize) -> Outcome {
    match size {
        1.. if start.is_null() => Err(bad_input("the buffer is NULL, but its size is not 0")),
        _ if isize::try_from(size).is_err() => Err(bad_input("the buffer's size is negative")),
        _ => Ok(()),
    }
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_is_transient(status: Status) -> bool {
    ErrorKind::TRANSIENT.iter().any(|&kind| kind as Status == status)
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_last_error() -> *const c_char {
    LAST_ERROR.try_with(|last| last.borrow().as_ptr()).unwrap_or(c"".as_ptr())
}

#[unsafe(no_mangle)]
extern "C" fn chunkcast_version() -> *const c_char {
    concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr().cast()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_becomes_a_status() {
        assert_eq!(guarded(|| panic!("out of bounds")), ErrorKind::Other as Status);
        let words = Text(chunkcast_last_error());
        assert_eq!(words.string("words").unwrap(), "a bug in chunkcast: out of bounds");
    }
}
