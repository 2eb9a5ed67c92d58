//! Fetching the log's catalogue for the disks, and telling the log how much of it they have.
//!
//! The voter says when the catalogue grows. The server asks for the entries that a disk lacks, saves the
//! log's position and then the entries, and says how many all its disks have.

use std::time::Duration;

use chunkcast_wire::timeouts::REPEAT_CATALOGUE_REQUEST;
use chunkcast_wire::{
    CatalogueEntry, CatalogueNews, CatalogueSynced, DiskCatalogue, Founding, ListedDisk, Message,
    NetOut, Request, RunStage, Session, StreamId, Time,
};

use super::ServerCore;

/// The numbers of the requests for the disks' catalogues and for the orders to carry out.
const TO_SAVE: u64 = 1;
const TO_OBEY: u64 = 2;
/// A server repeats its word this often while it waits for an entry to become firm.
const REPEAT_SYNCED: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct CatalogueLink {
    /// The last from the log that the disks are bound to.
    news: Option<CatalogueNews>,
    listed_in: Option<Session>,
    to_save: Asking,
    to_obey: Asking,
    /// The route and the word that were last sent, and when to repeat that.
    told: Option<(u64, CatalogueSynced)>,
    tell_at: Time,
}

/// The route of the open request, and when to repeat it.
#[derive(Default)]
struct Asking(Option<(u64, Time)>);

impl Asking {
    fn take_due(&mut self, now: Time, route: u64) -> bool {
        let is_due =
            self.0.is_none_or(|(asked_by, repeat_at)| asked_by != route || now >= repeat_at);
        if is_due {
            self.0 = Some((route, now + REPEAT_CATALOGUE_REQUEST));
        }
        is_due
    }
}

impl ServerCore {
    /// Whether the server has a session, and the entries of all its disks are firm. Until then it takes no
    /// copy and claims none, since a recovery might not know to ask for them.
    pub(super) fn is_listed(&self) -> bool {
        self.session_manager
            .session()
            .is_some_and(|it| Some(it) == self.custody.catalogue.listed_in)
    }

    /// What each working disk has durably saved.
    pub fn saved_catalogues(&self) -> Vec<DiskCatalogue> {
        let describe = |(number, state): (_, chunkcast_store::CatalogueState)| {
            let incarnation = self.session_manager.saved_incarnation(number);
            let disk = ListedDisk { number, name: state.name, incarnation };
            DiskCatalogue { disk, position: state.position, firm: state.firm }
        };
        self.custody.log_bindings.catalogues().map(describe).collect()
    }

    /// Whether the disks have all that the voter has told of, and the firm orders are carried out.
    pub(super) fn follows_catalogue(&self) -> bool {
        let custody = &self.custody;
        let is_synced =
            |news: CatalogueNews| custody.log_bindings.synced_length() >= news.position.length;
        custody.catalogue.news.is_some_and(is_synced) && self.has_met_every_order()
    }

    /// Whether the disks have been offered every firm order that the voter has told of.
    pub(super) fn has_met_every_order(&self) -> bool {
        let next = self.custody.retirements.next_to_fetch();
        self.custody.catalogue.news.is_some_and(|news| next >= Some(news.firm))
    }

    pub(super) fn on_catalogue_news(&mut self, news: CatalogueNews) {
        if Some(news.position.epoch) == self.custody.log_bindings.founding() {
            let link = &mut self.custody.catalogue;
            (link.news, link.listed_in) = (Some(news), link.listed_in.max(news.listed_in));
            self.custody.log_bindings.on_news(news);
        }
    }

    pub(super) fn on_catalogue_page(
        &mut self,
        number: u64,
        (epoch, first): (Option<Founding>, u64),
        mut page: Vec<CatalogueEntry>,
    ) {
        let (custody, link) = (&mut self.custody.log_bindings, &mut self.custody.catalogue);
        let Some(news) = link.news.filter(|_| epoch == custody.founding() && !page.is_empty())
        else {
            return;
        };
        self.custody.high_water_mark.on_entries();
        if number == TO_SAVE {
            link.to_save = Asking::default();
            custody.on_page(first, page);
        } else {
            link.to_obey = Asking::default();
            page.truncate(usize::try_from(news.firm.saturating_sub(first)).unwrap_or(usize::MAX));
            let targets = page.iter().filter_map(|it| it.fact.order()).map(|it| &it.target);
            targets
                .filter(|it| it.stage() == RunStage::Retired)
                .for_each(|it| self.disks.on_retired(it));
            self.custody.retirements.on_page(first, page);
        }
    }

    pub(super) fn follow_catalogue(
        &mut self,
        now: Time,
        session: Session,
        route: StreamId,
        net: &mut NetOut,
    ) {
        let (is_listed, by) = (self.is_listed(), self.attachment.route_changes());
        let (bindings, link) = (&mut self.custody.log_bindings, &mut self.custody.catalogue);
        bindings.set_swept(self.custody.retirements.swept());
        if let Some(news) = link.news {
            let wanted = [
                (TO_SAVE, bindings.next_to_fetch(now), news.position.length, &mut link.to_save),
                (TO_OBEY, self.custody.retirements.next_to_fetch(), news.firm, &mut link.to_obey),
            ];
            for (number, next, end, asking) in wanted {
                if let Some(from) = next.filter(|&it| it < end)
                    && asking.take_due(now, by)
                {
                    net.send(
                        route,
                        Message::Request { number, request: Request::Catalogue { from } },
                    );
                }
            }
        }
        let length = bindings.synced_length();
        let is_waiting = !is_listed || link.news.is_none_or(|it| it.firm < length);
        let is_told = link.told.as_ref().is_some_and(|(route, it)| {
            (*route, it.session, it.length) == (by, session, length)
                && it.names.iter().copied().eq(bindings.names())
        });
        if !is_told || is_waiting && now >= link.tell_at {
            let synced = CatalogueSynced { session, names: bindings.names().collect(), length };
            (link.told, link.tell_at) = (Some((by, synced.clone())), now + REPEAT_SYNCED);
            net.send(route, Message::Synced(synced));
        }
    }
}
