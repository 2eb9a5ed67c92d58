//! Nothing is said of an entry of the catalogue until most servers have it.

use super::cluster::CLUSTER;
use super::*;

const BUSY: Reply = Reply::Refused(Refusal::Busy);
const UNAVAILABLE: Reply = Reply::Refused(Refusal::Unavailable);

/// Five of nine servers take no further entry, or do so again.
fn set_lagging(cluster: &mut Cluster, lags: bool) {
    (4..9).for_each(|server| cluster.connection(server).lags = lags);
}

fn order(target: Retirable) -> Request {
    Request::Retire(SimulatedAdmin.retire(CLUSTER, target))
}

#[test]
fn a_retirement_is_neither_acknowledged_nor_said_until_it_is_firm() {
    let (mut cluster, run) = (Cluster::start(9, 1), Run::new("run").unwrap());
    cluster.write(0..1, &[0, 1, 2]);
    set_lagging(&mut cluster, true);
    let retire = order(Retirable::Run(run.clone()));
    assert_eq!([0, 1].map(|voter| cluster.ask(voter, retire.clone())), [BUSY; 2]);
    for question in [
        Request::Locate(chunk(0).id),
        Request::WhyBarred(chunk(1)),
        Request::List { prefix: String::new(), after: None, limit: 9 },
        Request::Runs { within: None, after: None },
        Request::RetiredRuns { prefix: String::new(), from: String::new() },
        Request::RunState(run),
    ] {
        assert_eq!(cluster.ask(2, question.clone()), UNAVAILABLE, "{question:?}");
    }
    assert_eq!(cluster.ask(2, Request::Locate("other/0".parse().unwrap())), Reply::Located(None));
    set_lagging(&mut cluster, false);
    assert_eq!(cluster.ask(2, Request::Locate(chunk(0).id)), Reply::Retired);
    assert_eq!(cluster.ask(0, retire), Reply::Done);
}

#[test]
fn a_seal_that_is_not_firm_holds_up_no_read() {
    let (mut cluster, run) = (Cluster::start(9, 2), Run::new("run").unwrap());
    cluster.write(0..1, &[0, 1, 2]);
    set_lagging(&mut cluster, true);
    assert_eq!(cluster.ask(0, order(Retirable::Step(RunStep::Seal(run.clone()).into()))), BUSY);
    assert_eq!(cluster.list(1).len(), 1);
    assert_eq!(cluster.ask(1, Request::RunState(run)), UNAVAILABLE);
    assert_eq!(cluster.ask(1, Request::WhyBarred(chunk(1))), UNAVAILABLE);
    set_lagging(&mut cluster, false);
    assert_eq!(cluster.ask(1, Request::WhyBarred(chunk(1))), Reply::Barred(Bar::Sealed));
}

#[test]
fn a_worker_joins_a_new_group_only_once_its_founding_is_firm() {
    let mut cluster = Cluster::start(9, 3);
    let group = GroupName { run: Run::new("run").unwrap(), name: "g".into(), of_series: false };
    let join = Request::FollowerGroup(GroupRequest::Turn(group, Box::default()));
    set_lagging(&mut cluster, true);
    assert_eq!([0, 1].map(|voter| cluster.ask(voter, join.clone())), [UNAVAILABLE; 2]);
    set_lagging(&mut cluster, false);
    assert!(matches!(cluster.ask(0, join), Reply::FollowerGroup(GroupReply::Lease(_))));
}
