//! `over-quota` is final, whatever claims are still on their way.

use chunkcast_wire::*;

use super::SECOND;
use super::cluster::{CLUSTER, Cluster, chunk};

fn set_quota(cluster: &mut Cluster, serial: u64, bytes: Option<u64>) {
    let order = Restriction::Quota("run".parse().unwrap(), Quota { serial, bytes });
    let mut orders = Restrictions::default();
    orders.add(order.signed_by(&SimulatedKey(CLUSTER, Role::Admin)));
    cluster.voters.values_mut().for_each(|it| it.core.set_restrictions(orders.clone().into()));
    cluster.run(SECOND);
}

fn is_stored_by_three_claims(cluster: &mut Cluster) -> bool {
    cluster.write(0..1, &[5, 6, 7]);
    !cluster.list(0).is_empty()
}

#[test]
fn late_claims_store_no_refused_chunk_until_a_writer_offers_it_again() {
    let cluster = &mut Cluster::start(8, 1);
    let why = |cluster: &mut Cluster| cluster.ask(1, Request::WhyBarred(chunk(0)));
    let mut readmissions = Vec::new();
    for (serial, room) in [(1, Some(1000)), (3, None)] {
        set_quota(cluster, serial, Some(1));
        assert_eq!(why(cluster), Reply::Barred(Bar::OverQuota));
        set_quota(cluster, serial + 1, room);
        cluster.run(30 * SECOND);
        (0..5).for_each(|voter| cluster.restart_voter(voter, false));
        cluster.run(5 * SECOND);
        readmissions.iter().cloned().for_each(|stale| drop(cluster.ask(2, stale)));
        assert!(!is_stored_by_three_claims(cluster), "a refused write is stored");

        let Reply::Withdrawn { at: withdrawn_at } = why(cluster) else { panic!("it has no room") };
        let readmission = Request::Readmit { chunk: chunk(0), withdrawn_at };
        assert_eq!(cluster.ask(2, readmission.clone()), Reply::Located(None));
        readmissions.push(readmission);
    }
    assert!(is_stored_by_three_claims(cluster));
}
