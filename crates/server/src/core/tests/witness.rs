//! What a holder vouches for, and what it keeps as evidence.

use super::*;

#[test]
fn a_holder_does_not_confirm_a_copy_that_it_has_found_damaged_or_whose_disk_has_failed() {
    for failure in [Failure::Damaged, Failure::Missing, Failure::Failed("no".into())] {
        let disk = |job: &Job| match job {
            Job::Verify(_) => Some(Err(failure.clone())),
            Job::Lookup(_) => Some(Ok(Done::Found(Some(Record::new(chunk(0), placement()))))),
            job => empty_disk(job),
        };
        let mut rig = Rig::registered();
        rig.core.copies.want(chunk(0), Want::Inspect, &mut rig.core.jobs);
        rig.run(1, disk);
        let from = Source { addr: "10.0.0.2:7000".parse().unwrap(), key: KeyId::new(1, true) };
        rig.core.on_control(rig.now, from, Control::Ask(chunk(0).id), &mut rig.out.net);
        rig.run(1, disk);
        let said = rig.out.net.transmits.into_iter().filter_map(|transmit| match transmit.body {
            Body::Control(Control::Answer { holding, .. }) => Some(holding),
            _ => None,
        });
        assert_eq!(Vec::from_iter(said), [Holding::Nothing], "{failure}");
    }
}
