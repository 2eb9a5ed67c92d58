use std::io;

use chunkcast_disk::is_unreadable;
use rustix::io::Errno;

#[test]
fn a_file_systems_own_corruption_counts_as_damage_and_a_shortage_does_not() {
    let counts = |errno: Errno| is_unreadable(&io::Error::from(errno));
    assert_eq!([Errno::IO, Errno::UCLEAN, Errno::BADMSG].map(counts), [true; 3]);
    assert_eq!([Errno::NOSPC, Errno::MFILE, Errno::ACCESS].map(counts), [false; 3]);
}
