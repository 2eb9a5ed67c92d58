//! What a successor makes of a table that it keeps.

use super::*;

#[test]
fn an_order_is_inherited_although_the_table_has_another_under_its_number() {
    let [mut table, mut servers] = [(); 2].map(|()| Log::with(&["a/0", "b/0"]));
    table.order(seal("a"));
    servers.order(seal("b"));
    assert_eq!(table.entries.len(), servers.entries.len());
    table.entries = servers.entries;
    let log = table.succeed(ALL, 1, true);
    assert_eq!(["a/0", "b/0"].map(|id| log.records.stage(id).unwrap()), [RunStage::Sealed; 2]);
}

#[test]
fn no_depth_makes_a_lost_folder_of_a_zarr_array_look_new() {
    for keeps_table in [false, true] {
        let found = ["v3/zarr.json", "v3/c/0/0", "v2/.zarray", "v2/0/0", "plain/notes"];
        let mut log = Log::with(&found).succeed(0..5, 3, keeps_table);
        log.report_marked(0, if keeps_table { &[] } else { &found });
        log.finish_reports(0..5);
        assert!(!log.denies("v3/c/1/0") && !log.denies("v2/1/0") && log.denies("plain/1/0"));
    }
}
