//! An ordered map for things that are numbered as they begin, and end in about the same order.

use std::collections::VecDeque;

/// The gaps that it may have however few entries it has.
const SPARE_SLOTS: usize = 64;
/// An empty map gives back its room beyond this.
const IDLE_SLOTS: usize = 1024;

/// A queue in which an entry is found by its distance from either end, and removed by leaving a gap.
///
/// A small chunk passes through a dozen maps of jobs, claims and calls. In a B-tree each removal
/// of the oldest entry shifts its neighbours, which was much of a chunk's cost.
///
/// Any order of use gives right answers, but inserting far from both ends takes linear time. So the
/// numbers must be the caller's own.
pub struct SerialMap<V> {
    /// In order of number. The first is no gap, and gaps are never many more than entries.
    slots: VecDeque<(u64, Option<V>)>,
    len: usize,
}

impl<V> Default for SerialMap<V> {
    fn default() -> Self {
        SerialMap { slots: VecDeque::new(), len: 0 }
    }
}

impl<V> SerialMap<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The number's slot, or else where that belongs.
    fn find(&self, number: u64) -> Result<usize, usize> {
        let slots = self.slots.len();
        let behind = self.slots.back().and_then(|last| last.0.checked_sub(number)).ok_or(slots)?;
        let ahead = number.checked_sub(self.slots[0].0).ok_or(0_usize)?;
        // It would be at the first of these places if no later number were skipped, and at the last if no earlier one.
        let mut first = (slots as u64 - 1).saturating_sub(behind) as usize;
        let mut last = ahead.min(slots as u64 - 1) as usize;
        if let Some(at) = [first, last].into_iter().find(|&at| self.slots[at].0 == number) {
            return Ok(at);
        }
        while first < last {
            let middle = first.midpoint(last);
            if self.slots[middle].0 < number { first = middle + 1 } else { last = middle }
        }
        if self.slots[first].0 == number { Ok(first) } else { Err(first) }
    }

    pub fn insert(&mut self, number: u64, value: V) {
        match self.find(number) {
            Ok(at) => self.len -= usize::from(self.slots[at].1.replace(value).is_some()),
            Err(at) if at == self.slots.len() => self.slots.push_back((number, Some(value))),
            Err(at) => self.slots.insert(at, (number, Some(value))),
        }
        self.len += 1;
    }

    pub fn get(&self, number: u64) -> Option<&V> {
        self.slots[self.find(number).ok()?].1.as_ref()
    }

    pub fn get_mut(&mut self, number: u64) -> Option<&mut V> {
        let at = self.find(number).ok()?;
        self.slots[at].1.as_mut()
    }

    pub fn remove(&mut self, number: u64) -> Option<V> {
        self.take(self.find(number).ok()?)
    }

    pub fn first(&self) -> Option<(u64, &V)> {
        self.iter().next()
    }

    pub fn pop_first(&mut self) -> Option<(u64, V)> {
        Some((self.slots.front()?.0, self.take(0)?))
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &V)> {
        self.slots.iter().filter_map(|(number, value)| Some((*number, value.as_ref()?)))
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u64, &mut V)> {
        self.slots.iter_mut().filter_map(|(number, value)| Some((*number, value.as_mut()?)))
    }

    /// Removes the values that `goes` picks, and gives them in order.
    pub fn remove_where(&mut self, mut goes: impl FnMut(&mut V) -> bool) -> Vec<V> {
        let gone = Vec::from_iter(self.slots.iter_mut().filter_map(|it| it.1.take_if(&mut goes)));
        self.len -= gone.len();
        self.close_gaps();
        gone
    }

    fn take(&mut self, at: usize) -> Option<V> {
        let value = self.slots[at].1.take()?;
        self.len -= 1;
        self.close_gaps();
        Some(value)
    }

    fn close_gaps(&mut self) {
        while self.slots.front().is_some_and(|slot| slot.1.is_none()) {
            self.slots.pop_front();
        }
        let most = 2 * self.len + SPARE_SLOTS;
        if self.slots.len() > most {
            self.slots.retain(|slot| slot.1.is_some());
        }
        if self.is_empty() {
            self.slots.shrink_to(IDLE_SLOTS);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn fuzz_serial_map() {
        bolero::check!().for_each(|steps: &[u8]| {
            let (mut map, mut model) = (SerialMap::default(), BTreeMap::new());
            for (value, step) in steps.iter().enumerate() {
                let number = u64::from(step / 8).wrapping_sub(1);
                match step % 8 {
                    0..4 => _ = (map.insert(number, value), model.insert(number, value)),
                    4..6 => assert_eq!(map.remove(number), model.remove(&number)),
                    6 => assert_eq!(map.pop_first(), model.pop_first()),
                    _ => {
                        let gone = model.extract_if(.., |_, it| *it % 5 == 0).map(|it| it.1);
                        assert!(gone.eq(map.remove_where(|it| *it % 5 == 0)));
                    }
                }
                assert!(map.iter().eq(model.iter().map(|(&number, value)| (number, value))));
                assert_eq!(
                    (map.len(), map.get(number ^ 1)),
                    (model.len(), model.get(&(number ^ 1)))
                );
            }
        });
    }

    #[test]
    fn an_entry_that_stays_holds_no_room_for_those_that_pass_it() {
        let mut map = SerialMap::default();
        map.insert(0, "stuck");
        for number in 1..10_000 {
            map.insert(number, "passing");
            assert_eq!(map.remove(number), Some("passing"));
        }
        assert!(map.slots.capacity() <= 4 * SPARE_SLOTS);
        assert_eq!(map.get(0), Some(&"stuck"));
    }
}
