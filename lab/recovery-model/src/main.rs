//! `chunkcast-recovery-model [HISTORIES [PART OF A CASE'S NAME]]` prints what each case comes to. For the
//! cases that are named it also prints one short history for each kind of breach.

use std::process::ExitCode;

use chunkcast_recovery_model::Case;

fn main() -> ExitCode {
    let mut arguments = std::env::args().skip(1);
    let Ok(histories) = arguments.next().map_or(Ok(200_000), |it| it.parse()) else {
        eprintln!("the first argument is a count of histories");
        return ExitCode::from(2);
    };
    let (name, mut is_as_expected) = (arguments.next(), true);
    for case in [Case::designed(), Case::flawed()].concat() {
        if name.as_ref().is_some_and(|it| !format!("{case:?}").contains(it)) {
            continue;
        }
        let tally = case.search(histories);
        let is_right = tally.breaks_a_promise() == case.omit.is_some();
        is_as_expected &= is_right;
        println!("{case:?}{}\n    {tally:?}", if is_right { "" } else { " UNEXPECTED" });
        for (&breach, &(_, seed)) in tally.breaches.iter().filter(|_| name.is_some()) {
            println!("  {breach:?}:\n    {}", case.explain(seed, breach).join("\n    "));
        }
    }
    ExitCode::from(u8::from(!is_as_expected))
}
