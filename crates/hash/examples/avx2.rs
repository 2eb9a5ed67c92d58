//! Times kernels for AVX2 against the library's, in s/GB for each thread.
#![allow(unsafe_code)]
use blake3::platform::Platform;
use chunkcast_hash::*;
fn library(leaves: &Group, first: u32) -> ChainingValues {
    let mut out = [[0; 32]; GROUP_LEAVES];
    Platform::avx2().unwrap().hash_many(
        &leaves.each_ref(),
        &KEY,
        first.into(),
        blake3::IncrementCounter::Yes,
        0,
        LEAF_START,
        LEAF_END,
        out.as_flattened_mut(),
    );
    out
}
type Kernel = unsafe fn(&Group, u32) -> ChainingValues;
fn main() {
    let kernels: [(&str, Kernel); 7] = [
        ("library", library),
        ("1 0 0", avx2::hash_leaves::<1, 0, 0>),
        ("1 0 1", avx2::hash_leaves::<1, 0, 1>),
        ("1 0 2", avx2::hash_leaves::<1, 0, 2>),
        ("1 1 1", avx2::hash_leaves::<1, 1, 1>),
        ("2 0 2", avx2::hash_leaves::<2, 0, 2>),
        ("2 1 2", avx2::hash_leaves::<2, 1, 2>),
    ];
    let mut group: Group = [[0; 1024]; 32];
    blake3::Hasher::new().finalize_xof().fill(group.as_flattened_mut());
    let cores = std::thread::available_parallelism().unwrap().get();
    let memory = vec![vec![group; 4096]; cores];
    for (name, kernel) in kernels {
        assert_eq!(library(&group, 7), unsafe { kernel(&group, 7) });
        print!("{name}:");
        for (threads, groups) in [(1, 4), (1, 4096), (cores / 3, 4096), (cores, 4), (cores, 4096)] {
            let time = |own: &[Group]| {
                let began = std::time::Instant::now();
                own[..groups]
                    .iter()
                    .cycle()
                    .take(16384)
                    .for_each(|it| _ = std::hint::black_box(unsafe { kernel(it, 0) }));
                began.elapsed().as_secs_f64() / 0.5369
            };
            let total: f64 = std::thread::scope(|scope| {
                Vec::from_iter(memory[..threads].iter().map(|own| scope.spawn(|| time(own))))
                    .into_iter()
                    .map(|it| it.join().unwrap())
                    .sum()
            });
            print!(" {:.3}", total / threads as f64);
        }
        println!();
    }
}
