use super::*;

fn order(target: Retirable) -> Command {
    Command::Retire(SimulatedAdmin.retire(ClusterId(1), target))
}

/// As `evict` would sign it now. The archive has more chunks than the run, which has lost some.
fn eviction(log: &Log) -> Command {
    let (run, place) = (Run::new("run").unwrap(), "/tape".into());
    let held = log.records.totals(&Retirable::Run(run.clone())).unwrap();
    let comparison = Comparison {
        log: log.state_machine.founding().unwrap(),
        retirements: log.state_machine.retirements(),
        chunks: held.chunks,
        bytes: held.bytes,
    };
    let archived = Archived {
        run,
        place,
        mount: None,
        other_places: Vec::new(),
        manifest: Digest([7; 32]),
        chunks: 9,
        bytes: 9,
        serial: 1,
    };
    order(Retirable::Step(RunStep::EvictAsCompared(archived, comparison).into()))
}

#[test]
fn an_eviction_is_void_if_its_run_has_gained_a_chunk_since_the_comparison() {
    let mut log = Log::after_losing(7..SERVERS);
    log.register(7);
    log.claim(7, "run/inner/z", b"z", MARKED);
    let stale = eviction(&log);
    log.claim(7, "run/x", b"x", MARKED);
    log.apply(stale.clone());
    assert!(!log.records.is_freed("run/x").unwrap());
    // This brings the run's totals back to what was compared.
    log.apply(order(Retirable::Run("run/inner".parse().unwrap())));
    log.apply(stale);
    assert!(!log.records.is_freed("run/x").unwrap());

    log.apply(eviction(&log));
    assert!(log.records.is_freed("run/x").unwrap());
    assert_eq!(log.claim(7, "run/y", b"y", UNMARKED), Outcome::Retired);
}
