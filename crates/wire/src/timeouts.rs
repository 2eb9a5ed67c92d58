//! Every timeout of the protocol, with the reason for its value.
//!
//! Safety depends on none of them. They decide only how soon something is tried, or given up. A
//! timeout that waits for a peer belongs here, so that it can be seen beside those that it must
//! exceed or stay under. The windows over which a node averages its own measurements, and the pace of
//! its own housekeeping, stay beside their code. Raft's timeouts are multiples of [`RAFT_HEARTBEAT`].

use std::time::Duration;

use crate::{BackoffPolicy, TimeoutBounds};

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

const _: () = {
    assert!(WRITER_HEARTBEAT.as_millis() + PEER_PROBE.as_millis() + LATE_PROOF.as_millis() <= 1400);
    assert!(HEARTBEAT.as_millis() + PEER_PROBE.as_millis() + LATE_PROOF.as_millis() <= 1700);
    assert!(HEARTBEAT.as_millis() < LIVENESS_REPORT_COVERS.as_millis());
    assert!(CLAIM_EXPIRY.as_millis() < PENDING_CLAIM.as_millis());
    assert!(2 * SUSPICION_RENEWAL.as_millis() < CLAIM_EXPIRY.as_millis());
    assert!(REBUILD_ADVICE_LIFE.as_millis() <= REBUILDER_SILENT.as_millis());
    assert!(ASK_FOR_PROOF.as_millis() < LATE_PROOF.as_millis());
    assert!(LEADERLESS_VOTER.as_millis() > 8 * RAFT_HEARTBEAT.as_millis());
    assert!(STANDBY_PING.longest.as_millis() * 2 < IDLE_CONNECTION.as_millis());
};

// Between voters.

/// How often the leader sends a heartbeat. The other timeouts of the Raft log are multiples of it.
/// Five missed heartbeats start an election, so a frozen leader is replaced in about 0.3 s.
pub const RAFT_HEARTBEAT: Duration = ms(50);

/// How often a voter probes each stream to another voter. The echoes are its proof that a majority
/// is connected, so this adds to the age of that proof.
pub const PEER_PROBE: Duration = ms(200);
/// A stream between voters that has brought no echo for this long is replaced. After a partition,
/// TCP's own backoff can keep an old stream silent for longer than a new one takes to open.
pub const PEER_STUCK: TimeoutBounds =
    TimeoutBounds { min: ms(2000), initial: ms(2000), max: ms(4000) };
/// How long a handshake with another voter may take. TCP repeats a lost SYN only after a second.
pub const PEER_CONNECT: Duration = ms(1000);
/// The pause before a voter dials a peer again. It stays short, because only five nodes do so and
/// an election may be waiting.
pub const PEER_REDIAL: BackoffPolicy = BackoffPolicy::new(ms(60), ms(120));
/// How long a voter keeps the streams to a server that has no seat, after it last used them.
pub const PEER_UNUSED: Duration = ms(5000);

/// How long a voter waits for the leader's status before it gives its own view.
pub const LEADER_STATUS: Duration = ms(500);
/// A voter holds the request of a follower that has seen every commit for the first of these, and the
/// longer the follower has been idle, for up to the second.
pub const FOLLOWER_HELD: (Duration, Duration) = (ms(20), ms(500));
/// A voter waits this long for a worker's turn to come out of the log, and then has it repeated.
pub const GROUP_TURN: Duration = ms(500);
/// How long a voter waits for an admin's order to take effect before it says `busy`.
pub const ADMIN_ORDER: Duration = ms(2000);
/// How long the leader lets a chunk's first two claims wait for the third, to share its log entry.
pub const CLAIM_DEFERRAL: Duration = ms(10);
/// The same for a chunk under 1 MiB, which is stored so quickly that 10 ms would be most of its wait.
pub const SMALL_CLAIM_DEFERRAL: Duration = ms(1);
/// Commands wait out an election, but not a partition: their senders have moved on by then.
pub const HOLD_COMMANDS: Duration = ms(1000);

/// `status` misses a voter after three heartbeats. Operators wait for it before they take the next
/// disk, so it errs early.
pub const VOTER_ABSENT: Duration = ms(150);
/// A voter that has learnt of no commit for this long, while the leader tells of more, says so. It is under
/// TCP's first timeout, so that nobody waits for a second.
pub const VOTER_LEFT_BEHIND: Duration = ms(150);
/// A voter that is this far behind the log sends its servers and clients elsewhere.
pub const VOTER_LAG_MAX: Duration = ms(1000);
/// Voters pass on changes in the servers' space at their next tick. They repeat everything this
/// often, in case a stream broke.
pub const REPEAT_SPACE_REPORTS: Duration = ms(2000);
/// Voters that are short of space say so on every tick. The leader counts on neither such a report
/// nor a silent voter after this long.
pub const VOTER_SPACE_REPORT_LIFE: Duration = ms(1000);
/// How often a leader sends its map to servers that may be following an older log.
pub const ANNOUNCE_MAP: Duration = ms(1000);
/// Time for a leader that is stopped on purpose to pass the lead on.
pub const HAND_OVER_AT_STOP: Duration = ms(150);

// From a server or a client to the voters.

/// How often a node pings the voter that it uses. For a server this is also its sign of life.
pub const HEARTBEAT: Duration = ms(400);
/// The same for a client that is writing. Its proof of a majority is then fresher, so it knows
/// sooner of a partition, without giving the voters any less time to answer.
pub const WRITER_HEARTBEAT: Duration = ms(100);
/// A client counts as writing for this long after it last had a write open.
pub const WRITER_IDLE: Duration = ms(2000);
/// How long the voter may owe answers and send none before it is pinged out of turn. It follows the
/// usual gap between answers, so a log that is merely slow draws no pings.
pub const ANSWER_GAP: TimeoutBounds = TimeoutBounds { min: ms(10), initial: ms(20), max: ms(400) };
/// How long a ping may go unanswered before another peer is tried as well. The lower bound is above
/// the scheduling noise of a quiet host, and the first answer also waits for a handshake.
pub const PING: TimeoutBounds = TimeoutBounds { min: ms(20), initial: ms(40), max: ms(400) };
/// The same while the voter owes other answers, if no pong has lately taken over a quarter of this.
pub const HURRIED_PING: Duration = ms(8);
/// Small messages that take this long, one after another, are waiting in a standing queue. It is
/// then worth finding out whether another voter would do better.
pub const STANDING_DELAY: Duration = ms(100);
/// How long a voter may report no leader before the others are asked. It is longer than an
/// election, so that nobody moves because of one.
pub const LEADERLESS_VOTER: Duration = ms(600);
/// A client leaves a voter that answers pings, but has left a request open for this long. It doubles
/// with each such move, since all voters may be slow.
pub const REQUEST_UNANSWERED: Duration = ms(1500);
/// For this long it does not return to that voter by preference, nor does that wait fall again.
pub const UNANSWERING_VOTER_AVOIDED: Duration = ms(60_000);
/// A voter's word that it has no room for another stream holds for this long. A search asks each sooner.
pub const NO_ROOM_FOR_STREAM: Duration = ms(2000);
/// The pause between asking one voter and the next, while none has a leader.
pub const VOTER_SEARCH: BackoffPolicy = BackoffPolicy::new(ms(25), ms(150));
/// How long a stream to a voter may be silent before it is replaced, while no voter is of use. The
/// reason is that of [`PEER_STUCK`].
pub const VOTER_STUCK: Duration = ms(1000);
/// The same for a server with no seat that hears some voter, or any node that has a good one. Its own
/// network works, so the silent voter is probably frozen, and handshakes would pile up there.
pub const STANDBY_STUCK: Duration = ms(8000);
/// The pause before a stream is opened to a voter that is not needed yet. It spreads the handshakes,
/// and a short-lived client makes none.
pub const STANDBY_DIAL: BackoffPolicy = BackoffPolicy::new(ms(2000), ms(8000));
/// The pause between pings on a stream that is kept in reserve. It is also the least time for which
/// a node stays away from its preferred voter, so a voter that stalls again and again is left alone.
pub const STANDBY_PING: BackoffPolicy = BackoffPolicy::new(ms(10_000), ms(10_000));
/// A voter closes a stream on which it has heard nothing for this long.
pub const IDLE_CONNECTION: Duration = ms(30_000);
/// A client's holds outlast a stream that its voter has closed by this long. If it lives, it has a voter again by then.
pub const HOLD_AFTER_CLOSE: Duration = VOTER_STUCK.saturating_mul(3);

/// A node says `no-majority` when a new proof of a majority is overdue by this much. One is due a
/// heartbeat and a [`PEER_PROBE`] after the last, so a writer says it within 1.4 s of a partition and
/// any other node within 1.7 s. The promise is 2 s, and the rest is left for a busy host.
pub const LATE_PROOF: Duration = ms(1100);
/// The node must also have been running for this much of that time, which is enough to ask every
/// voter. A node that was frozen thus asks before it concludes anything from their silence.
pub const ASK_FOR_PROOF: Duration = ms(600);
/// While late proofs keep coming, a write waits this long for one, from its own start or from the
/// newest proof. The majority may have gone since, and the promise is 2 s.
pub const SLOW_MAJORITY: Duration = ms(1700);
/// Voters that answer late are taken for starved while their own proofs are no older than this. Beyond
/// it they may be cut off from each other, or unable to vote.
pub const STARVED_PROOF: Duration = ms(4000);
/// A node that is polled later than it asked counts as running for this much of the delay, and as
/// frozen or starved for the rest.
pub const OWN_STALL: Duration = ms(100);
/// Even with no majority a call lasts this long, in case the partition has just healed. The time
/// that it waited for its turn in the client counts.
pub const NEW_CALL_GRACE: Duration = ms(400);
/// Servers take writes through an election. Only a longer time with no leader refuses them.
pub const RIDE_OUT_ELECTION: Duration = ms(900);

/// After this long with no leader, all the voters in the map may have been replaced, and storage
/// servers are asked for a newer one.
pub const DOUBT_MAP: Duration = ms(800);
/// A cluster file names only the first voters, so it is doubted soon enough to find their
/// successors before a first call gives up on the majority.
pub const DOUBT_CLUSTER_FILE: Duration = ms(150);
/// While no server answers a request for its map, one more is asked this often.
pub const MAP_NEXT_SERVER: Duration = ms(50);
/// The pause between rounds of asking for a map. Clients stay at the first pause.
pub const MAP_ROUND: BackoffPolicy = BackoffPolicy::new(ms(600), ms(4800));

// From a server to the log.

/// A claim that is still pending after this long is made again. The log expires the claims on a new
/// chunk sooner, but sends no second outcome for a spare copy of a chunk that lacks a holder.
pub const PENDING_CLAIM: Duration = ms(20_000);
/// The log sends no second outcome for a damaged copy either, so the server asks again this often.
pub const DAMAGED_CLAIM: Duration = ms(1000);
/// A server lets as many claims wait as the log has answered in the last one or two such periods.
/// That is well under the 2 s of a frame, and long enough that a slow fsync refuses nobody.
pub const CLAIM_WINDOW_PERIOD: Duration = ms(300);
/// However many claims wait, the log is not behind while it has answered all that are this old. A
/// burst at an idle server is thus not refused.
pub const CLAIM_BURST: Duration = ms(50);

/// The least time between a server's questions to the log about copies that readers found missing.
/// A lost copy that is being read is soon reported, and a reader of made-up chunks costs little.
pub const MISSING_COPY_LOOKUP: Duration = ms(20);

/// A registration with no answer is sent again after this long, and so is a save of it that failed.
pub const REPEAT_REGISTRATION: Duration = ms(500);
/// During `recover`, a server repeats its progress until the log confirms the end, since a report may
/// be dropped.
pub const REPEAT_RECOVERY_PROGRESS: Duration = ms(250);
/// A server repeats a request for entries of the catalogue after this long. That is for a disk that could
/// not be read, and for a request that went astray.
pub const REPEAT_CATALOGUE_REQUEST: Duration = ms(500);
/// A server reports at once that it has become full, or ceased to be, and other changes this often.
pub const SPACE_REPORT: Duration = ms(1000);
/// How often a server reports its unexplained copies. The log may drop a report, and does not
/// answer one.
pub const UNEXPLAINED_REPORT: Duration = ms(2000);

// From a program to its client.

/// The pause before a call that failed for a passing reason is made again. Thousands of frames may
/// fail at the same moment, and must not all come back together.
pub const CALL_RETRY: BackoffPolicy = BackoffPolicy::new(ms(50), ms(100));

// From a reader to the holders.

/// The pause before a request that was refused, or that no holder could serve, is made again. The
/// usual cause is a holder that has yet to hear of the commit, which takes a few milliseconds.
pub const REQUEST_RETRY: BackoffPolicy = BackoffPolicy::new(ms(10), ms(400));

/// A holder that has sent nothing for this long, plus the time that its bytes take, is not waited
/// for: the next holder is asked too. It covers a read from a disk, which a ping does not.
pub const HOLDER_SILENT: Duration = ms(40);
/// That wait grows while replies take longer and are still the first to come.
pub const HOLDER_REPLY: TimeoutBounds =
    TimeoutBounds { min: HOLDER_SILENT, initial: HOLDER_SILENT, max: ms(1000) };
/// How often a reader with open fetches looks for such holders.
pub const FETCH_CHECK: Duration = ms(10);
/// A stream to a holder that stays silent for this much longer is closed.
pub const HOLDER_STUCK: Duration = ms(1500);
/// The same for the first reply on a stream that the holder has accepted. It is running, then, and a
/// read that runs out of time within this long of its last sign of life is `busy`.
pub const HOLDER_SLOW: Duration = ms(6000);
/// A reply shows its pace once it has been arriving for this long. One that nobody needs is then cut
/// short, unless it will end within as long again.
pub const REPLY_PACE: Duration = ms(250);
/// A reader whose own link is full asks for no more at once than arrives in this time.
pub const READ_WINDOW_DELAY: Duration = ms(1000);
/// A full queue before a reader still delivers something. One that has had no byte on any stream for
/// this long is cut off, and a message that has stood still for this long is given up.
pub const NOTHING_ARRIVES: Duration = ms(3000);
/// For this long after its silence, a holder is asked last.
pub const HOLDER_AVOIDED: Duration = ms(2000);
/// How long a stream to a holder is kept with nothing to do, which saves the next read a handshake.
pub const IDLE_HOLDER_STREAM: Duration = ms(30_000);
/// The same for the further streams that a fast reader has opened to one holder.
pub const IDLE_FURTHER_STREAM: Duration = ms(2000);
/// A reader that takes no byte for this long loses its stream, and the server frees its memory.
pub const STALLED_READER: Duration = ms(20_000);
/// The same while another stream cannot start a single read for want of that memory.
pub const STALLED_READER_IN_THE_WAY: Duration = ms(2000);

// From a reader to the servers, when the log cannot be asked.

/// With no leader for this long, a read looks for holders without it. An election is shorter.
pub const FALLBACK_LOOKUP: Duration = ms(700);
/// A `get` does the same when a voter that has a leader has not located it for this long.
pub const SLOW_LOCATE: Duration = ms(1500);
/// While a majority is still in reach, a read waits this long for each server of the cluster before
/// it asks them all. The larger the cluster, the more that would add to whatever slows the log.
pub const LOOKUP_DELAY_PER_SERVER: Duration = ms(5);
/// How often a client sends its next few requests. It bounds the rate in a large cluster.
pub const LOOKUP_STEP: Duration = ms(20);
/// The least time between two requests to one server, so that each carries many IDs.
pub const LOOKUP_GAP: Duration = ms(100);
/// A server that leaves a request unanswered for this long counts as out of reach. It is long,
/// because a wrong guess refuses a read that could be served.
pub const LOOKUP_SILENT: TimeoutBounds =
    TimeoutBounds { min: ms(2000), initial: ms(2000), max: ms(3000) };
/// How long a silent stream is kept before another is opened. The reason is that of [`PEER_STUCK`].
pub const LOOKUP_REDIAL: BackoffPolicy = BackoffPolicy::new(ms(6000), ms(12_000));
/// How long those streams are kept after the last search.
pub const IDLE_LOOKUP_STREAM: Duration = ms(10_000);

// From a writer to the servers.

/// A writer keeps as many transfers open as were decided in this time, so this is how long a write
/// takes in a saturated cluster. It is several times what a small write takes in a calm one, which
/// lets the window grow, and short enough that the backlog stays out of the servers' sockets.
pub const WRITE_WINDOW_DELAY: Duration = ms(50);

/// A writer has as many large writes on their way to the disks as were stored in this time, so the
/// queues of saturated disks are a little longer than this. That is a few chunks even on a disk of
/// 100 MB/s, which keeps every disk busy, and it leaves time to replace a disk that slows down.
pub const DISK_WINDOW_DELAY: Duration = ms(150);

/// A hard disk spends about 70 ms on the seeks of one sync, so it is near its full speed only if it
/// syncs this seldom. Writers and servers add multiples of this to the delays above.
pub const HARD_DISK_CYCLE: Duration = ms(400);

/// A proof of a majority that is this much older than usual when it comes has waited in a queue. It is
/// more than a [`WRITER_HEARTBEAT`], which is how long a new proof may wait to be asked for.
pub const PROOF_QUEUE_DELAY: Duration = ms(150);
/// A writer whose proof is overdue sends nothing for at most this long, and then has a turn.
pub const LONGEST_WRITER_PAUSE: Duration = ms(1000);
pub const WRITER_TURN: Duration = ms(100);
/// After its second pause in a row it waits up to this much longer, and the range doubles with each more.
pub const WRITER_RESUME: Duration = ms(100);

/// The longest that a small chunk waits for others to share its transfer.
pub const BATCH_DELAY_MAX: Duration = ms(50);

/// How long a write is expected to take once it has left the queue. A write that has waited until it
/// has less time left than that is refused as busy, and not sent.
pub const WRITE_DURATION: TimeoutBounds =
    TimeoutBounds { min: ms(10), initial: ms(100), max: ms(5000) };

/// How long a write waits in a cluster that is wholly full before it is refused as busy. It is a
/// frame's whole 2 s, so a retirement that could still save the frame is always waited for.
pub const FULL_CLUSTER: Duration = ms(2000);

/// How long a writer waits for a server's answer before it asks again.
pub const TRANSFER_RETRY: TimeoutBounds =
    TimeoutBounds { min: ms(1), initial: ms(10), max: ms(250) };

/// On a path that loses next to nothing, a keeper that has the last piece waits this long for its disk,
/// so that one status tells of both. Its writer asks that much later. Flash takes a few milliseconds.
pub const QUIET_FOR_DISK: Duration = ms(10);

/// The least silence after which a writer does without a member. It is longer than a switch's brief
/// outage.
pub const MEMBER_SILENCE_MIN: Duration = ms(4);

/// The pause before a server that was silent, or that refused, is probed again.
pub const SERVER_PROBE: BackoffPolicy = BackoffPolicy::new(ms(5), ms(640));

/// The same for a server that said `busy`, which seldom lasts for long.
pub const BUSY_SERVER_PROBE: BackoffPolicy = BackoffPolicy::new(ms(5), ms(20));

/// A writer with fewer than three usable servers repeats an unanswered probe after this long.
pub const BLOCKED_PROBE_REPEAT: Duration = ms(50);

/// A server whose answers take longer than this is asked one question at a time.
pub const SLOW_ANSWER: Duration = ms(50);

/// The longest pause between polls of a server that has a whole window of questions to answer. If
/// they were lost, this is how late the writer learns that the server is back.
pub const FULL_WINDOW_POLL_MAX: Duration = ms(100);

/// With no progress for this long a write starts afresh, whatever its members say. A disk gets six
/// times as long, as more copies would only lengthen a queue that all servers may share.
pub const WRITE_STALL: Duration = ms(5000);

/// A keeper that gets no further for this long, while another is ahead, is late whatever the usual
/// times say: a fault that has just ended may have stretched those to seconds.
pub const KEEPER_STARVED: Duration = ms(1500);

/// A keeper that has held its group up for this long is replaced. A port's estimate may dip for a
/// moment, and a shorter wait is not worth another copy on the writer's link.
pub const KEEPER_STRAGGLING: Duration = ms(500);

/// Holders report a commit by themselves. One that has not after this long is asked.
pub const HOLDER_QUESTION_GAP: Duration = ms(15);
/// How long a holder that answers may take to note the verdict, or to verify its copy.
pub const HOLDER_CONFIRMATION: Duration = ms(2000);
/// The same for one that is alone in being late, which follows how late the last holder usually is.
pub const LAST_HOLDER: TimeoutBounds =
    TimeoutBounds { min: ms(400), initial: HOLDER_CONFIRMATION, max: HOLDER_CONFIRMATION };
/// A holder's word that it has the chunk counts for this long, or for two round trips if those take
/// longer. If the write is still waiting for another holder then, it is asked again.
pub const CONFIRMATION_LIFE: Duration = ms(500);
/// A writer that has stood still for this long asks the holders of its open writes afresh.
pub const CLIENT_STALLED: Duration = ms(1000);

/// A writer asks about each open transfer at least this often.
pub const TRANSFER_KEEPALIVE: Duration = ms(500);

/// A server drops a transfer whose writer has been silent for this long, which is six keep-alives.
pub const TRANSFER_EXPIRY: Duration = ms(3000);

/// The least time between two rounds of a retry, each of which sends the chunk again.
pub const RETRY_ROUND_GAP: Duration = ms(200);
/// The log forgets a writer's suspects as it does pending claims, so the writer names them this often.
pub const SUSPICION_RENEWAL: Duration = ms(2000);
/// Spares of a chunk that three keepers have stored give their memory back after this long.
pub const SPARE_LIFE: Duration = ms(100);
/// No switch holds data for longer than this, so a crowded port's credit may be this much later.
pub const LONGEST_PORT_QUEUE: Duration = ms(100);
/// An older report from a server is no ground to prefer or to avoid it.
pub const REPORT_LIFE: Duration = ms(2000);
/// The voters say when a full server has room again, so probing it is only a safeguard.
pub const FULL_SERVER_PROBE: Duration = ms(8000);
/// A keeper that had to be replaced for being late is a last choice for this long.
pub const LATE_KEEPER_AVOIDED: Duration = ms(1000);
/// A member that answers, but gets none of the data that is sent over this span, is deaf to data.
pub const MEMBER_DEAF: Duration = ms(250);
/// The span grows to this if the member's answers are slow, and leaves time before [`WRITE_STALL`].
pub const SLOW_MEMBER_DEAF: Duration = ms(2000);
/// How long such a server is left out of groups, and is the last choice for unicast.
pub const DEAF_SERVER_AVOIDED: BackoffPolicy = BackoffPolicy::new(ms(2000), ms(8000));
/// How long a server that has lost much of what it should pass on comes last in every chain.
pub const DOUBTED_FORWARDER: Duration = ms(4000);
/// While multicast does not work, one write tries a group this often.
pub const MULTICAST_TRIAL: Duration = ms(1000);
/// If only data is lost, the gap doubles up to this, as members lower their shares for each trial.
pub const MULTICAST_DATA_TRIAL: Duration = ms(8000);
/// How long a server holds data that has come before its offer.
pub const EARLY_DATA_LIFE: Duration = ms(200);
/// A transfer whose prefix has not grown for this long gives its segment back.
pub const WRITE_AHEAD_STALL: Duration = ms(1000);

// The leader's judgement of servers and seats.

/// A voter reports to the leader the servers that it heard from within this time.
pub const LIVENESS_REPORT_COVERS: Duration = ms(600);
/// A server counts as up for this long after such a report has named it.
pub const SERVER_UP: Duration = ms(750);
/// How long a server may take to notice that its voter is gone and to reach another.
pub const SERVER_CHANGES_VOTER: Duration = ms(3000);
/// After a longer gap between ticks the leader was not listening, and blames nobody for silence.
pub const LEADER_PAUSED: Duration = ms(750);
/// The leader has the log release the claims on a chunk that is still uncommitted after this long.
pub const CLAIM_EXPIRY: Duration = ms(10_000);
/// A seat this silent, on a server with a new disk, is not coming back.
pub const SEAT_WIPED: Duration = ms(1000);
/// A seat that stays silent this long while its server is up has no voter behind it. This catches a
/// wipe whose change of incarnation came too soon for this leader to see.
pub const SEAT_DESERTED: Duration = ms(10_000);
/// A seat goes with no successor only once it has been missed for this long beside a server that is up.
/// A server that is cut off passes for up through [`LIVENESS_REPORT_COVERS`] and [`SERVER_UP`].
pub const SEAT_MISSED_ALONE: Duration = ms(2000);
/// A learner has to hear of its seat and make a folder before it can answer.
pub const LEARNER_SILENT_MIN: Duration = ms(5000);
/// A seat that answers but never catches up, its disk being full perhaps, is given this long, plus
/// the time for a snapshot at a fraction of the usual pace.
pub const SEAT_CATCH_UP: Duration = ms(30_000);
/// A seat is moved when its voter has been short of space for this long. Retiring a run often frees
/// the disk sooner.
pub const SEAT_SHORT_OF_SPACE: Duration = ms(5000);
/// A seat that works is moved only to a server that has been a better home for this long. Each move
/// costs a snapshot, so a rack that keeps coming and going must not draw one each time.
pub const BETTER_SEAT_STEADY: Duration = ms(30_000);

// From the leader to the servers that rebuild copies.

/// A server that finishes no rebuild for this long may be full, or cut off from the holders.
pub const REBUILDER_SILENT: Duration = ms(3000);
/// A server drops advice that is this old. By then the leader has advised another, and acting too
/// would make a surplus copy.
pub const REBUILD_ADVICE_LIFE: Duration = ms(3000);
/// A rebuild is given to another server after this long, even if its server finishes others
/// meanwhile.
pub const REBUILD_AGE_MAX: Duration = ms(10_000);
/// A server takes its errands in order. So one that is still open, when another that was given this
/// much later has finished, was lost: the advice never came, or the fetch failed. A large chunk gets
/// its own time on top, at a slow pace.
pub const REBUILD_OVERTAKEN: Duration = ms(300);
/// How long a server is the last choice after [`REBUILDER_SILENT`].
pub const REBUILDER_AVOIDED: Duration = ms(5000);
/// A whole chunk is left alone for this long after its record changed, or a move of it was tried. Its
/// writer has then heard from the holders, and readers with the earlier record have finished.
pub const REST_BEFORE_MOVE: Duration = ms(5000);
/// Full servers hand copies over once others have been much emptier for this long. Retiring a run
/// often frees them sooner.
pub const UNEVEN_SPACE_STEADY: Duration = ms(30_000);

// On any stream.

/// While the bytes of a long message move, the cores at both ends hear so at least this often.
pub const STREAM_PROGRESS: Duration = ms(100);
/// A handshake that takes longer is ended. Cores give up sooner on the streams that they open.
pub const STREAM_HANDSHAKE: Duration = ms(10_000);
/// The kernel starts to probe a stream that has been idle for this long.
pub const STREAM_KEEPALIVE: Duration = ms(15_000);
/// How long a peer may take no bytes and answer no probes. Cores give up sooner when they wait
/// for something; this frees the streams that nobody waits on.
pub const STREAM_DEAD: Duration = ms(30_000);
