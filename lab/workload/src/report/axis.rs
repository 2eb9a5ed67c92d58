//! Scales with round marks.

/// Values that differ by more than this factor get a logarithmic scale.
const WIDEST_LINEAR: f64 = 30.0;

pub(super) struct Axis {
    /// Rising, and two at least. The first and the last are the ends of the scale.
    marks: Vec<f64>,
    logarithmic: bool,
}

impl Axis {
    /// From 0 to `most` or beyond, in at most so many steps.
    pub fn linear(most: f64, steps: u32) -> Axis {
        let least_step = if most > 0.0 { most / f64::from(steps) } else { 1.0 };
        let power = 10f64.powf(least_step.log10().floor());
        let factor = [1.0, 2.0, 2.5, 5.0].into_iter().find(|factor| factor * power >= least_step);
        let step = factor.unwrap_or(10.0) * power;
        let marks = (0..=((most / step).ceil() as u32).max(1)).map(|n| f64::from(n) * step);
        Axis { marks: marks.collect(), logarithmic: false }
    }

    /// A scale on which both of these positive values can be read.
    pub fn spanning(least: f64, most: f64) -> Axis {
        if most <= WIDEST_LINEAR * least {
            return Axis::linear(most, 4);
        }
        let powers = least.log10().floor() as i32..=most.log10().ceil() as i32;
        Axis { marks: powers.map(|power| 10f64.powi(power)).collect(), logarithmic: true }
    }

    pub fn marks(&self) -> &[f64] {
        &self.marks
    }

    /// How far along the scale `value` is, from 0 to 1.
    pub fn part(&self, value: f64) -> f64 {
        let (low, high) = (self.marks[0], self.marks[self.marks.len() - 1]);
        if self.logarithmic { (value / low).max(1.0).log(high / low) } else { value / high }
    }
}

/// A mark's label, such as `0.25`, `400` or `12.5k`.
pub(super) fn short(value: f64) -> String {
    let (value, suffix) = match value {
        1e6.. => (value / 1e6, "M"),
        1e3.. => (value / 1e3, "k"),
        _ => (value, ""),
    };
    format!("{}{suffix}", (value * 1e3).round() / 1e3)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn labels(axis: &Axis) -> String {
        axis.marks().iter().map(|&mark| short(mark)).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn marks_are_round_and_cover_the_values() {
        assert_eq!(labels(&Axis::linear(41_000.0, 4)), "0 20k 40k 60k");
        assert_eq!(labels(&Axis::linear(0.35, 4)), "0 0.1 0.2 0.3 0.4");
        assert_eq!(labels(&Axis::spanning(0.0, 0.0)), "0 1");
        assert_eq!(labels(&Axis::spanning(12.0, 95.0)), "0 25 50 75 100");
    }

    #[test]
    fn a_stall_does_not_flatten_the_usual_waits() {
        let axis = Axis::spanning(4.0, 2600.0);
        assert_eq!(labels(&axis), "1 10 100 1k 10k");
        assert!((axis.part(100.0) - 0.5).abs() < 1e-9);
    }
}
