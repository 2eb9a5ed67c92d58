//! `chunkcast._native`: blocking calls over the Rust client, for the Python package to dress.
//!
//! It takes only `bytes`, which cannot change, so frames are sent from Python's own memory with no
//! copy and no `unsafe`. No thread of ours ever takes the GIL.

mod connection;
mod errors;
mod files;
mod follower;
mod holds;
mod link;
mod loans;
mod reads;
mod series;
mod spoiling;
mod stopping;
mod worker;
mod writer;

use pyo3::prelude::*;

#[pymodule(name = "_native")]
fn native(module: &Bound<'_, PyModule>) -> PyResult<()> {
    errors::import_all(module.py());
    module.add("__version__", env!("CARGO_PKG_VERSION"))?;
    module.add_function(wrap_pyfunction!(connection::digest_of_files, module)?)?;
    module.add_function(wrap_pyfunction!(files::claim_id, module)?)?;
    module.add_function(wrap_pyfunction!(files::is_still_written, module)?)?;
    module.add_function(wrap_pyfunction!(files::may_be_remote, module)?)?;
    module.add_function(wrap_pyfunction!(files::read_fresh, module)?)?;
    module.add_function(wrap_pyfunction!(files::replace, module)?)?;
    module.add_function(wrap_pyfunction!(files::target_of, module)?)?;
    module.add_function(wrap_pyfunction!(series::fits, module)?)?;
    module.add_class::<connection::Connection>()?;
    module.add_class::<connection::Listed>()?;
    module.add_class::<files::FileRanges>()?;
    module.add_class::<files::FileReader>()?;
    module.add_class::<files::FileWriter>()?;
    module.add_class::<follower::Follower>()?;
    module.add_class::<holds::Hold>()?;
    module.add_class::<series::Packer>()?;
    module.add_class::<series::Series>()?;
    module.add_class::<series::SeriesFollower>()?;
    module.add_class::<spoiling::Spoiling>()?;
    module.add_class::<stopping::Stop>()?;
    module.add_class::<worker::Worker>()?;
    module.add_class::<writer::Failures>()?;
    module.add_class::<writer::Writer>()
}
