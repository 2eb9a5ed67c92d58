//! See `docs/internals/versions.md`.

use chunkcast_disk::sim::SimDisk;
use chunkcast_wire::layout::Layout;
use chunkcast_wire::{Chunk, ClusterId, MapUpdate, SavedEntry, ServerId, ServerSites};

use crate::StoreConfig;
use crate::catalogue::CatalogueFile;
use crate::index::Head;
use crate::journal::{Page, Slot};
use crate::label::{self, Label};
use crate::log_binding::SavedLogBinding;

#[test]
fn the_stores_formats_are_frozen() {
    let (disk, mut label) =
        (SimDisk::new(1).shared(), Label::of(&StoreConfig::new(ClusterId(1), ServerId(2))));
    label.allow_catalogue(&*disk).unwrap();
    Layout::default()
        .sample("the label", &label::read(&*disk, "label").unwrap().unwrap())
        .of::<Chunk>("a record's body")
        .of::<Page>("a page of the journal")
        .of::<Head>("the index's head")
        .of::<Slot>("a row of the index")
        .of::<(SavedLogBinding, CatalogueFile)>("the file `standing`")
        .of::<SavedEntry>("an entry of the catalogue")
        .of::<(MapUpdate, Vec<ServerSites>)>("the saved map")
        .check("store.txt");
}
