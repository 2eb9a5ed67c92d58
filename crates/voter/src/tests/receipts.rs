//! A holder needs its receipt to serve a chunk alone in a minority, and is given it only once.

use super::*;

#[test]
fn every_holder_gets_its_receipt_although_other_voters_servers_repeat_claims() {
    let mut cluster = Cluster::start(9, 1);
    let servers = [5, 6, 7];
    for number in 1..=20 {
        for server in servers {
            cluster.connection(server).claim(chunk(number - 1), ClaimKind::Holds);
        }
        cluster.write(number..number + 1, &servers);
    }
    for server in servers {
        assert_eq!(cluster.connections[&server].signed, Vec::from_iter(1..=40), "server {server}");
    }
}
