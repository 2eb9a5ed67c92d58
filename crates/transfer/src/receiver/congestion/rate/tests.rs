use super::*;

/// Feeds 9,000-byte packets at 12.5 MB/s, each of which `seen` gives a delay and a loss.
fn feed(port: &mut RateController, packets: u64, seen: impl Fn(u64) -> (u32, u32)) {
    for n in 1..=packets {
        let (delay_us, lost) = seen(n);
        port.on_packet(Time(n * 720_000), 9000, Some(delay_us), lost);
    }
}

#[test]
fn a_standing_queue_reveals_the_capacity() {
    let mut port = RateController::new(None);
    port.set_writers(4);
    feed(&mut port, 25, |_| (5000, 0));
    assert!((port.capacity() / 12.5e6 - 1.0).abs() < 0.01);
    assert!(port.share() < 12.5e6 / 4.0);
}

#[test]
fn light_loss_an_outage_and_a_stall_cut_nothing() {
    let mut port = RateController::new(None);
    feed(&mut port, 1000, |n| match n {
        500 => (0, 280),
        600..615 => (8000, 0),
        _ => (0, u32::from(n % 50 == 0)),
    });
    assert_eq!(port.capacity(), f64::INFINITY);
}

#[test]
fn packets_bunched_by_a_process_that_stalls_cut_nothing() {
    let mut port = RateController::new(Some(1_000_000_000));
    port.set_writers(1);
    // 50 MB/s, of which something on the way holds back 15 ms in every 20.
    for n in 1..20_000u64 {
        let sent_us = n * 180;
        let at_us = sent_us.max(sent_us / 20_000 * 20_000 + 15_000 + sent_us % 20_000 / 10);
        let delay_us = (at_us - sent_us) as u32;
        port.on_packet(Time(at_us * 1000), 9000, Some(delay_us), 0);
        port.path.note_lateness(delay_us);
        assert!(n < 2000 || port.share() > 100e6, "{} at {n}", port.share());
    }
}

#[test]
fn chance_loss_in_bursts_that_queue_behind_themselves_is_no_overflow() {
    let mut port = RateController::new(Some(100_000_000));
    port.set_writers(1);
    // Six small packets every 20 ms. One in 17 is lost.
    for n in (0..3000u64).filter(|n| n % 17 != 0) {
        let delay_us = 400 + n % 6 * 120;
        let at = Time((n / 6 * 20_000 + delay_us) * 1000);
        port.on_packet(at, 1500, Some(delay_us as u32), u32::from(n % 17 == 1));
        assert!(port.share() > 3e6, "{} at {n}", port.share());
    }
}

#[test]
fn chance_loss_among_packets_of_mixed_sizes_is_no_overflow() {
    let mut port = RateController::new(Some(100_000_000));
    port.set_writers(1);
    for n in (0..3000u64).filter(|n| n % 17 != 0) {
        let (bytes, delay_us) = if n % 3 == 0 { (1000, 160) } else { (9000, 1440) };
        port.on_packet(Time(n * 5_000_000), bytes, Some(delay_us), u32::from(n % 17 == 1));
        assert!(port.share() > 3e6, "{} at {n}", port.share());
    }
}

#[test]
fn a_share_that_fell_to_the_floor_is_back_in_five_seconds() {
    let mut port = RateController::new(Some(100_000_000));
    port.limit.value = LEAST_RATE;
    port.limit.in_startup = false;
    port.drain = Drain { proportional: LEAST_DRAIN_FACTOR, backoff: LEAST_BACKOFF_FACTOR };
    (1..=24).for_each(|n| port.on_time(Time(n * 205_000_000)));
    assert!(port.share() > 10e6, "{}", port.share());
}

#[test]
fn lasting_heavy_loss_cuts_the_share_until_it_ends() {
    let mut port = RateController::new(Some(1_000_000_000));
    feed(&mut port, 60, |n| (0, u32::from(n % 2 == 0)));
    assert!(port.share() < 12.5e6);
    (1..30).for_each(|second| port.on_time(Time(second * 1_000_000_000)));
    assert!(port.share() >= TARGET_LOAD * 125e6);
}

/// One interval of a writer that uses its whole limit, on a path whose bottleneck is busy.
fn busy_interval(limit: &RateLimit, excess_losses: f64) -> CongestionSignal {
    let rate = limit.value;
    CongestionSignal {
        seconds: 0.03,
        packets: 12.0,
        rate,
        fastest_rate: rate,
        standing_queue: 0.0,
        busy: true,
        shallow: false,
        excess_losses,
        random_loss: 0.0,
    }
}

fn settled_at(rate: f64) -> RateLimit {
    RateLimit { value: rate, smoothed_rate: rate, in_startup: false, ..RateLimit::new(None) }
}

#[test]
fn ports_that_see_the_same_losses_come_to_the_same_limit() {
    let mut limits = [settled_at(1e6), settled_at(8e6)];
    for interval in 0..2000 {
        for limit in &mut limits {
            let excess_losses = if interval % 8 == 0 { 1.0 } else { 0.0 };
            limit.update(&busy_interval(limit, excess_losses), 0, 10.0);
        }
    }
    let [low, high] = limits.map(|limit| limit.value);
    assert!(high < 1.05 * low, "{low} and {high}");
}

#[test]
fn one_loss_costs_little_and_many_cost_a_fifth_at_most() {
    for (excess_losses, least) in [(1.0, 0.95), (100.0, 0.8)] {
        let mut limit = settled_at(10e6);
        limit.update(&busy_interval(&limit, excess_losses), 0, 1.0);
        assert!((least * 10e6..10e6).contains(&limit.value), "{}", limit.value);
    }
}

#[test]
fn loss_in_a_shallow_queue_that_never_stands_cuts_the_share() {
    let mut port = RateController::new(None);
    port.set_writers(1);
    feed(&mut port, 1000, |n| ((n % 5 * 400) as u32, u32::from(n % 20 == 0)));
    assert!(port.share() < 11e6, "{}", port.share());
}

#[test]
fn a_queue_that_lasts_brings_the_share_far_under_the_capacity() {
    let mut port = RateController::new(None);
    feed(&mut port, 600, |_| (5000, 0));
    assert!(port.share() < port.capacity() / 4.0, "{}", port.share());
}

#[test]
fn a_slow_port_soon_forgets_a_queue_that_has_gone() {
    let mut path = PathMonitor::new(f64::INFINITY);
    // One packet every 10 ms. They queue for two seconds, and then no more.
    let signals = (1..=250u64).filter_map(|n| {
        let delay_us = if n <= 200 && n % 12 != 0 { 20_000 } else { 0 };
        path.on_packet(Time(n * 10_000_000), 9000, Some(delay_us), 0)
    });
    let busy: Vec<bool> = signals.map(|signal| signal.busy).collect();
    assert!(busy[15] && !busy[busy.len() - 1], "{busy:?}");
}

#[test]
fn a_limit_that_is_far_down_grows_through_light_excess_loss_only_with_no_queue() {
    for busy in [false, true] {
        let mut limit = settled_at(1e6);
        let signal = CongestionSignal { seconds: 0.1, busy, ..busy_interval(&limit, 1.0) };
        limit.update(&signal, 0, 1.0);
        assert_eq!(limit.value > 1e6, !busy, "{}", limit.value);
    }
}

#[test]
fn what_the_path_loses_counts_as_use_of_a_limit_that_is_far_down() {
    for (value, grows) in [(1e6, true), (100e6, false)] {
        let rate = 0.6 * value;
        let mut limit = RateLimit { value, seconds_since_congestion: 0.0, ..settled_at(rate) };
        let idle = CongestionSignal { rate, busy: false, ..busy_interval(&limit, 0.0) };
        limit.update(&CongestionSignal { random_loss: 0.2, ..idle }, 0, 1.0);
        assert_eq!(limit.value > 1.1 * value, grows, "{}", limit.value);
    }
}
