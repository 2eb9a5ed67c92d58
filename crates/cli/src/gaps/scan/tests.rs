use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::output;

const ASKS: &str = "asks for a pattern";

fn gaps(names: &str, expect: Option<RangeInclusive<u64>>, pattern: Option<&str>) -> String {
    let for_each_name = |visit: &mut dyn FnMut(&str)| {
        names.split(' ').for_each(visit);
        Ok(())
    };
    let expectation = Expectation { expect, pattern: pattern.map(String::from) };
    let gap_scan = find_series(for_each_name, &expectation).unwrap();
    let gaps = gaps_of(&gap_scan);
    if gaps.is_empty() && gap_scan.ambiguous.is_some() {
        return ASKS.into();
    }
    output::list(gaps.iter().map(|it| format!("{} {}-{}", it.series, it.first, it.last)))
}

#[test]
fn gaps_are_found_whatever_the_order_and_the_padding() {
    let names = "10 2 0003 4 3 notes 8";
    assert_eq!(gaps(names, None, None), "# 5-7, # 9-9");
    assert_eq!(gaps(names, Some(0..=12), None), "# 0-1, # 5-7, # 9-9, # 11-12");
    assert_eq!(gaps(names, Some(6..=8), None), "# 5-7, # 9-9");
}

#[test]
fn no_way_of_naming_frames_hides_a_gap() {
    for (names, expected) in [
        ("l_12.4keV_01.cbf l_12.4keV_03.cbf", "l_12.4keV_#.cbf 2-2"),
        ("frame.0001 frame.0003", "frame.# 2-2"),
        ("x.r001 x.r003", "x.r# 2-2"),
        ("i_1_300K.h5 i_3_300K.h5", "i_#_300K.h5 2-2"),
        ("1/data.h5 3/data.h5", "#/data.h5 2-2"),
        ("a_1 a_3 b_1 b_2 b_3", "a_# 2-2"),
        ("s1/1 s1/3 s2/1 s2/2 s2/3", "s1/# 2-2"),
        ("1_ch1 1_ch2 2_ch2 3_ch1 3_ch2", "#_ch1 2-2"),
        ("s1/1 s1/2 s1/3 s3/1 s3/2 s3/3", "s#/* 2-2"),
        ("ab_1 cd_3", "*#* 2-2"),
        ("i_1_a7 i_3_b8", "*#* 2-2, i_#* 2-2"),
        ("i_1_aa i_2_aa i_4_bb", "i_#* 3-3"),
        ("s1/1 s1/2 s2/1 s2/2 s2/3", "s1/# 3-3"),
        ("s1/1 s1/2 s1/3 s2/1 s2/2", "s2/# 3-3"),
    ] {
        assert_eq!(gaps(names, None, None), expected, "{names}");
    }
    assert_eq!(gaps("a_1.h5 a_2.h5 b_2.h5 master.h5", Some(1..=2), None), "b_#.h5 1-1");
}

#[test]
fn no_scan_fills_the_gap_of_another_whose_names_have_random_text() {
    for (names, expected) in [
        ("s1/1_a s1/3_b s2/1_c s2/2_d s2/3_e", "s1/#* 2-2, s1/*#* 2-2"),
        ("s1/1_a s1/2_a s1/4_b s2/1_c s2/2_c s2/3_d s2/4_d", "s1/#* 3-3"),
        ("s1/a_1 s1/b_3 s2/c_1 s2/d_2 s2/e_3", "s1/*#* 2-2"),
        ("dark/a_1 dark/b_3 flat/c_1 flat/d_2 flat/e_3", "dark/*#* 2-2"),
        ("1_s1_a 3_s1_b 1_s2_c 2_s2_d 3_s2_e", "*#*1* 2-2"),
        ("s1/1_a s1/2_b s2/1_c s2/2_d s2/3_e", ""),
    ] {
        assert_eq!(gaps(names, None, None), expected, "{names}");
    }
}

#[test]
fn a_whole_run_raises_no_alarm() {
    assert_eq!(gaps("x_7_master.h5 x_7_data_01.h5 x_7_data_02.h5 notes", None, None), "");
    assert_eq!(gaps("s1/1 s1/2 s1/3 s2/1 s2/2 s2/3", None, None), "");
    assert_eq!(gaps("l/a_1 r/b_2 l/c_3 r/d_4", None, None), "");
    assert_eq!(gaps("host1_1_a host2_2_b host1_3_c host2_4_d", None, None), "");
}

#[test]
fn a_pattern_says_which_number_is_the_index() {
    let names = "img_11_t500.tif img_12_t900.tif img_14_t950.tif dark_13_t0.tif";
    assert_eq!(gaps(names, None, Some("img_#_*")), "img_#_* 13-13");
    assert_eq!(gaps(names, None, Some("*_#_t*.tif")), "");
    assert_eq!(gaps("a_1 a_2 a_3 b_1 b_3", None, Some("*_#")), "b_# 2-2");
}

#[test]
fn an_expectation_that_may_mean_another_number_asks_for_a_pattern() {
    assert_eq!(gaps("r0_0 r1_0 r2_0", Some(0..=1), None), ASKS);
    assert_eq!(gaps("1_ch1 1_ch2 1_ch3 2_ch1 2_ch2 2_ch3", Some(1..=3), None), ASKS);
    assert_eq!(gaps("001_ch1 001_ch2 001_ch3 002_ch1 002_ch2 002_ch3", Some(1..=3), None), ASKS);
    assert_eq!(gaps("001_ch1 001_ch2 002_ch1 002_ch2 003_ch1 003_ch2", Some(1..=3), None), ASKS);
}

#[test]
fn an_index_that_is_narrower_than_a_later_number_of_the_same_range_is_checked() {
    let names = "1_ch01 1_ch02 1_ch03 2_ch01 2_ch02 2_ch03";
    assert_ne!(gaps(names, Some(1..=3), None), "", "frame 3 is missing");
    assert_eq!(gaps("1_ch01 1_ch02 1_ch03", Some(1..=3), None), ASKS);
    assert_eq!(gaps(names, Some(1..=3), Some("*_ch#")), "");
}

#[test]
fn a_number_that_has_only_some_of_what_is_expected_never_passes_unasked() {
    let spans = || (0..6_u64).flat_map(|first| (first..6).map(move |last| first..=last));
    for (frames, channels) in spans().flat_map(|one| spans().map(move |it| (one.clone(), it))) {
        let of_frame = |frame| channels.clone().map(move |it| format!("{frame}_ch{it:03}"));
        let names = Vec::from_iter(frames.clone().flat_map(of_frame)).join(" ");
        for expect in spans() {
            let present = expect.clone().filter(|it| frames.contains(it)).count();
            let passes = gaps(&names, Some(expect.clone()), None).is_empty();
            let has_some = 0 < present && present < expect.clone().count();
            assert!(!(passes && has_some), "{expect:?} hides a gap in {names}");
        }
    }
}

#[test]
fn a_pattern_does_not_hide_a_series_that_lacks_every_frame() {
    let names = "s1/001 s1/002 s3/001 s3/002";
    assert_eq!(gaps(names, Some(1..=2), None), "s#/* 2-2");
    assert_eq!(gaps(names, Some(1..=2), Some("s*/#")), "s#/* 2-2");
    assert_eq!(gaps(names, Some(1..=2), Some("s3/#")), "");
    assert_eq!(gaps("s1a/1 s1a/2 s3b/1 s3b/2", None, Some("*/#")), "s#* 2-2");
}

/// The model is a full grid of random sides and names, from which it takes frames away.
#[test]
fn a_grid_of_any_shape_passes_only_if_it_is_whole() {
    for seed in 0..5000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let sides = Vec::from_iter((0..rng.random_range(1..=3)).map(|_| {
            let first = [0, 0, 1, 8][rng.random_range(0..4)];
            first..=first + rng.random_range(1..=5)
        }));
        let (index, last) = (rng.random_range(0..sides.len()), sides.len() - 1);
        let digits = Vec::from_iter(sides.iter().map(|_| rng.random_range(1..=5)));
        let words = ["/", "_", "-row", ".", "/img_", "_ch"];
        let words = Vec::from_iter(sides.iter().map(|_| words[rng.random_range(0..6)]));
        let end = ["", ".cbf", ".h5", "/data.bz2"][rng.random_range(0..4)];
        let write = |number: &dyn Fn(usize) -> String| {
            String::from_iter((0..sides.len()).map(|it| format!("x{}{}", words[it], number(it))))
                + end
        };
        let check = |cells: &[Vec<u64>], expect, pattern| {
            let name = |cell: &Vec<u64>| write(&|it| format!("{:01$}", cell[it], digits[it]));
            let names = Vec::from_iter(cells.iter().map(name)).join(" ");
            (gaps(&names, expect, pattern), names)
        };
        let cells_of = |sides: &[RangeInclusive<u64>]| {
            sides.iter().fold(vec![vec![]], |cells: Vec<Vec<u64>>, side| {
                let longer =
                    |cell: Vec<u64>| side.clone().map(move |it| [&cell[..], &[it]].concat());
                cells.into_iter().flat_map(longer).collect()
            })
        };
        let expect = Some(sides[index].clone());
        let pattern = write(&|it| if it == index { "#" } else { "*" }.into());

        let whole = cells_of(&sides);
        assert_eq!(check(&whole, None, None).0, "", "seed {seed}");
        assert_eq!(check(&whole, expect.clone(), Some(&pattern)).0, "", "seed {seed}");
        // If a number has a part of what is expected, it may be an index that lacks the rest.
        let expected = &sides[index];
        let is_part = |side: &RangeInclusive<u64>| {
            widen(side, expected) != *side && expected.clone().any(|it| side.contains(&it))
        };
        if index == last {
            let is_widest = digits[..last].iter().all(|&it| it.max(2) < digits[last]);
            let may_ask = !is_widest || sides.iter().any(is_part);
            let found = check(&whole, expect.clone(), None).0;
            assert!(found.is_empty() || (may_ask && found == ASKS), "seed {seed}: {found}");
        }

        // A few frames go, or a line or a slice of the grid.
        let mut left = whole.clone();
        for _ in 0..rng.random_range(1..=3) {
            let cell = &whole[rng.random_range(0..whole.len())];
            let is_free = Vec::from_iter(sides.iter().map(|_| rng.random_ratio(1, 4)));
            left.retain(|other| (0..=last).any(|it| !is_free[it] && other[it] != cell[it]));
        }
        let span = |side: usize| {
            let values = left.iter().map(|cell| cell[side]);
            Some(values.clone().min()?..=values.max()?)
        };
        let Some(mut seen) = (0..=last).map(span).collect::<Option<Vec<_>>>() else { continue };
        let lacks_any = |sides: &[_]| cells_of(sides).iter().any(|cell| !left.contains(cell));
        let (found, names) = check(&left, None, None);
        let has_hole = lacks_any(&seen);
        assert!(!has_hole || !found.is_empty(), "seed {seed} hides a gap in {names}");

        seen[index] = sides[index].clone();
        let lacks = lacks_any(&seen);
        let found = check(&left, expect.clone(), None).0;
        assert!(!lacks || !found.is_empty(), "seed {seed} hides a gap in {names}");
        // With a pattern, names in which no index comes twice are one series.
        let indices = BTreeSet::from_iter(left.iter().map(|cell| cell[index]));
        if indices.len() < left.len() {
            let found = check(&left, expect, Some(&pattern)).0;
            assert_eq!(lacks, !found.is_empty(), "seed {seed}: {found} in {names}");
        }
    }
}
