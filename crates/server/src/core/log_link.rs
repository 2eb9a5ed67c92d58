//! The server's exchange with the log: what it hears from its voter, and what it sends there.

use chunkcast_links::Heard;
use chunkcast_wire::{
    Build, ClaimKind, Claims, Message, NetOut, Reply, Session, StreamEvent, StreamId, Time,
};

use super::ServerCore;
use super::receipts::Receipts;
use super::space_report::SpaceReport;

#[derive(Default)]
pub struct LogLink {
    receipts: Receipts,
    space_report: SpaceReport,
    /// The route and the session by which the open claims were sent.
    claimed_by: (u64, Option<Session>),
}

impl ServerCore {
    /// An event on a stream that this server opened: to a voter, or to a holder to rebuild from.
    pub(super) fn on_dialed_stream(
        &mut self,
        now: Time,
        stream: StreamId,
        event: StreamEvent,
        net: &mut NetOut,
    ) {
        if let StreamEvent::Message(Message::Pong { status, .. }) = &event {
            if status.leader_term.is_none() && self.seat_is_empty() {
                net.send(stream, Message::SeatIsEmpty);
            } else if self.voter_is_in_shortage() {
                net.send(stream, Message::VoterInShortage);
            }
        }
        match self.attachment.on_stream(now, stream, event, net) {
            Heard::Handled => {}
            Heard::FromVoter(Message::Receipts { voucher, branches }) => {
                self.log_link.receipts.on_message(stream, voucher, branches);
            }
            Heard::FromVoter(message) => {
                self.copies.receipts = self.log_link.receipts.take(stream);
                self.on_voter(now, message);
            }
            Heard::Other(event) => self.healing.rebuilder.on_stream(now, stream, event),
        }
    }

    pub(super) fn on_voter(&mut self, now: Time, message: Message) {
        match message {
            Message::Admitted { nonce, admission } => {
                self.session_manager.on_admitted(nonce, admission)
            }
            Message::ClaimedMarks { nonce, marks } => {
                self.session_manager.on_claimed_marks(nonce, &marks)
            }
            Message::SessionEnded { session } => self.session_manager.on_session_ended(session),
            Message::Outcomes { session, outcomes }
                if Some(session) == self.session_manager.session() =>
            {
                if outcomes.iter().any(|&(number, _)| self.copies.claims.is_unknown(number)) {
                    return self.session_manager.disown_disks();
                }
                for (number, outcome) in outcomes {
                    self.copies.on_outcome(now, number, outcome, &mut self.jobs);
                }
            }
            Message::Catalogue(news) => self.on_catalogue_news(news),
            Message::Reply { number, reply: Reply::Catalogue { epoch, first, page } } => {
                self.on_catalogue_page(number, (epoch, first), page)
            }
            Message::Reply { reply: Reply::Located(Some(record)), .. } => self.on_located(record),
            Message::Replaced(chunks) => {
                let me = self.attachment.map().members.get(&self.config.location.server);
                let is_draining = me.is_some_and(|member| member.draining);
                for chunk in chunks {
                    self.copies.on_replaced(chunk, is_draining, &mut self.jobs);
                }
            }
            Message::Positions(positions) => {
                self.custody
                    .high_water_mark
                    .on_positions(&positions, self.custody.log_bindings.founding());
            }
            Message::SavePosition { index } => self.custody.high_water_mark.on_demand(index),
            Message::RepeatPendingClaims => self.copies.claims.repeat_due(Time::NEVER),
            Message::WentBack { number } => self.on_went_back(number),
            Message::Sites(page) => self.on_sites(page),
            Message::SearchRuns(runs) => self.search_runs(runs),
            Message::ReportOwed { session } => self.on_report_owed(session),
            Message::ReportTaken => self.on_report_taken(),
            Message::ShowReceipts(ids) => self.look_up_receipts(ids),
            Message::Rebuild(records) => self.healing.rebuilder.advise(now, records),
            _ => {}
        }
    }

    pub(super) fn talk_to_log(&mut self, now: Time, net: &mut NetOut) {
        let session = self.session_manager.session();
        let by = (self.attachment.route_changes(), session);
        let earlier = std::mem::replace(&mut self.log_link.claimed_by, by);
        if earlier != by {
            match earlier.1 == session {
                true => self.copies.claims.repeat_all(),
                false => self.copies.claims.repeat_as_leftovers(),
            }
            self.session_manager.on_route_changed();
            self.log_link.space_report.on_route_changed();
        }
        self.session_manager.save_if_changed(now, &mut self.jobs);
        let Some(route) = self.attachment.route().filter(|_| self.custody.log_bindings.is_bound())
        else {
            return;
        };
        self.show_progress(route, net);
        if let Some(registration) = self.session_manager.take_registration(now) {
            let sites = self.config.sites.clone();
            net.send(route, Message::Register(registration, sites, Build::own()));
        }
        if let Some(space) =
            self.disks.space().filter(|&it| self.log_link.space_report.take_due(now, it))
        {
            net.send(route, Message::Space(space));
        }
        let Some(session) = session else { return };
        let active = self.attachment.status().version;
        self.custody.log_bindings.raise_version(Build::own().writes(active));
        if let Some(position) = self.custody.high_water_mark.meet_demand(&mut self.jobs) {
            net.send(route, Message::PositionSaved(position));
        }
        self.follow_catalogue(now, session, route, net);
        if !self.is_listed() {
            return;
        }
        self.send_custody_messages(now, route, net);
        let server = self.config.location.server;
        let mut send = |disk, claims| {
            let mark = self.session_manager.mark(disk);
            net.send(route, Message::Claims(Claims { server, session, disk, mark, claims }));
        };
        while let Some((disk, claims)) = self.copies.claims.take_batch(now) {
            // That a copy is absent rests on every disk. With all their marks, the log can tell an
            // old image of any of them, in which the copy would be back.
            if claims.iter().any(|claim| claim.kind == ClaimKind::Absent) {
                let others =
                    self.custody.log_bindings.disks().into_iter().filter(|&other| other != disk);
                others.for_each(|other| send(other, Vec::new()));
            }
            send(disk, claims);
        }
    }
}
