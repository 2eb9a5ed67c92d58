//! Threads that share a series' writer.

use std::sync::Barrier;

use chunkcast_series::Description;

use crate::lab::Lab;
use crate::series::{connect, create};

#[test]
fn each_thread_whose_frame_has_failed_is_told_by_its_own_flush() {
    let lab = Lab::up("--servers 3");
    let series = create(&connect(&lab), "run", Description::default()).unwrap();
    lab.run("seal run --timeout 60").ok();
    let (writer, all_have_put) = (&series.writer(|_| {}).unwrap(), &Barrier::new(4));
    std::thread::scope(|scope| {
        for number in 0..4 {
            scope.spawn(move || {
                writer.put(0, number, b"frame", 0).unwrap();
                all_have_put.wait();
                assert_eq!(writer.flush(), Err(chunkcast_client::Error::Sealed.into()));
            });
        }
    });
    assert_eq!(writer.flush(), Ok(()));
}
