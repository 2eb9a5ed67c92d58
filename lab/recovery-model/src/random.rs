//! SplitMix64. Each step has a generator of its own, so a history can lose steps and keep the rest.

pub struct Random(pub u64);

impl Random {
    pub fn next(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let z = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
        let z = (z ^ z >> 27).wrapping_mul(0x94d049bb133111eb);
        z ^ z >> 31
    }

    pub fn below(&mut self, n: usize) -> usize {
        (self.next() % n as u64) as usize
    }

    pub fn chance(&mut self, percent: usize) -> bool {
        self.below(100) < percent
    }

    pub fn some<T>(&mut self, mut all: Vec<T>, n: usize) -> Vec<T> {
        (0..n.min(all.len())).map(|_| all.swap_remove(self.below(all.len()))).collect()
    }

    /// Usually all of them.
    pub fn most<T>(&mut self, all: Vec<T>) -> Vec<T> {
        let n = if self.chance(65) { all.len() } else { self.below(all.len() + 1) };
        self.some(all, n)
    }
}
