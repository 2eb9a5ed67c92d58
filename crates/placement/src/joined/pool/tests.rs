use chunkcast_wire::{Chunk, ChunkId, Claim, ClaimKind, Claims, Digest, Mark};
use rand::rngs::SmallRng;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};

use super::*;

const SERVERS: usize = 12;
const ENTRY_BYTES: usize = 64 << 10;

fn chunk(number: usize) -> Chunk {
    Chunk {
        id: ChunkId::new(&format!("run/{number:07}")).unwrap(),
        digest: Digest([7; 32]),
        size: 9,
    }
}

fn batch_of(server: usize, claims: &[Claim]) -> Vec<u8> {
    let (server, mark) = (ServerId(server as u16), Mark::default());
    codec::encode(&Command::Claims(Claims {
        server,
        session: 1,
        disk: 0,
        mark,
        claims: claims.into(),
    }))
}

/// Each server's claims. Their order differs a little between servers, and one in `odd` is not plain.
fn lines(rng: &mut SmallRng, chunks: usize, odd: u32) -> Vec<Vec<Claim>> {
    let mut lines = vec![Vec::new(); SERVERS];
    for number in 0..chunks {
        for server in sample(rng, SERVERS, REPLICAS) {
            lines[server].push((number + rng.random_range(0..30), chunk(number)));
        }
    }
    let mut to_claims = |mut line: Vec<(usize, Chunk)>| {
        line.sort();
        Vec::from_iter((0..).zip(line).map(|(number, (_, chunk))| {
            let kind =
                if rng.random_ratio(1, odd) { ClaimKind::Leftover } else { ClaimKind::Holds };
            Claim { number, chunk, kind }
        }))
    };
    lines.into_iter().map(&mut to_claims).collect()
}

/// Adds each server's claims in the batch to its line. Within a joined command, the log takes them in any order.
fn apply(batch: &[u8], lines: &mut [Vec<Claim>]) {
    for command in Command::read_batch(batch) {
        let mut claims = match command.unwrap() {
            Command::Claims(it) => {
                Vec::from_iter(it.claims.into_iter().map(|claim| (it.server, claim)))
            }
            Command::Joined(joined) => {
                Vec::from_iter(joined.chunks().flat_map(|(chunk, claims)| {
                    let sources = &joined.sources;
                    claims.into_iter().map(move |(place, above)| {
                        let source = sources[usize::from(place)];
                        let (number, chunk) = (source.first_number + above, chunk.clone());
                        (source.header.server, Claim { number, chunk, kind: ClaimKind::Holds })
                    })
                }))
            }
            other => panic!("{other:?}"),
        };
        claims.sort_by_key(|it| it.1.number);
        claims.into_iter().for_each(|(server, claim)| lines[usize::from(server.0)].push(claim));
    }
}

#[test]
fn claims_meet_however_far_apart_they_came() {
    let (chunks, mut pool) = (20_000, Pool::default());
    // All of one server's come before any of the next.
    for (server, line) in
        lines(&mut SmallRng::seed_from_u64(1), chunks, u32::MAX).iter().enumerate()
    {
        line.chunks(100).for_each(|it| assert!(pool.add(Time::ZERO, &batch_of(server, it))));
    }
    let (raw_bytes, mut joined_bytes) = (pool.bytes(), 0);
    while pool.bytes() > 0 {
        joined_bytes += pool.next_batch(ENTRY_BYTES, true).len();
    }
    assert!(joined_bytes * 100 < raw_bytes * 43, "{joined_bytes} of {raw_bytes}");
}

#[test]
fn every_claim_leaves_once_and_in_its_servers_order() {
    for seed in 0..40 {
        let (rng, mut pool, mut now) =
            (&mut SmallRng::seed_from_u64(seed), Pool::default(), Time::ZERO);
        let sent = lines(rng, 2000, [10, 1000][seed as usize % 2]);
        let (mut unsent, mut logged) =
            (Vec::from_iter(sent.iter().map(|it| &it[..])), vec![Vec::new(); SERVERS]);
        while unsent.iter().any(|it| !it.is_empty()) {
            let server = rng.random_range(0..SERVERS);
            let count = rng.random_range(0..100).min(unsent[server].len());
            assert!(pool.add(now, &batch_of(server, unsent[server].split_off(..count).unwrap())));
            now += Duration::from_millis(rng.random_range(0..5));
            if rng.random_ratio(1, 10) {
                let (before, most) = (pool.bytes(), rng.random_range(6000..30_000));
                let batch = pool.next_batch(most, rng.random_ratio(9, 10));
                assert!((1..=most).contains(&batch.len()) && pool.bytes() < before, "seed {seed}");
                apply(&batch, &mut logged);
            }
        }
        pool.into_commands().for_each(|it| apply(&it, &mut logged));
        assert!(logged == sent, "seed {seed}");
    }
}

#[test]
fn a_lone_claim_is_not_overtaken_for_long() {
    let (mut pool, mut logged) = (Pool::default(), vec![Vec::new(); SERVERS]);
    let claim =
        |number| [Claim { number: number as u64, chunk: chunk(number), kind: ClaimKind::Holds }];
    assert!(pool.add(Time::ZERO, &batch_of(REPLICAS, &claim(0))));
    let left_at = (1..100).find(|&step| {
        let now = Time::ZERO + Duration::from_millis(10) * step as u32;
        (0..REPLICAS).for_each(|server| assert!(pool.add(now, &batch_of(server, &claim(step)))));
        apply(&pool.next_batch(ENTRY_BYTES, true), &mut logged);
        !logged[REPLICAS].is_empty()
    });
    assert_eq!(left_at, Some(11));
}

#[test]
fn a_batch_with_a_command_whose_place_matters_stays_out() {
    let (mut pool, mut batch) = (Pool::default(), batch_of(0, &[]));
    assert!(!pool.add(Time::ZERO, &batch[..batch.len() - 1]));
    Command::Shown { server: ServerId(0), position: None }.append_to(&mut batch);
    assert!(!pool.add(Time::ZERO, &batch) && pool.bytes() == 0);
}
