//! Bounded room for requests that wait for their outcomes, which those that wait in vain cannot use up.
//!
//! Nobody knows beforehand which committee is dead, so every request gets a trial. Most of the room is **firm**: a
//! request keeps its place there until it ends. The rest is **spare**: once all is full, the oldest requests there give
//! way to a newcomer of another **flow**, such as another namespace. A sound committee answers long before its request
//! is the oldest. A flow never displaces itself, so a lone burst loses only its end.

use std::collections::BTreeMap;

/// Requests are known by numbers that rise in their order of arrival.
#[derive(Debug)]
pub struct Room<Flow> {
    firm_bytes: usize,
    spare_bytes: usize,
    spare: BTreeMap<u64, (Flow, usize)>,
}

/// How much a [`Room`] holds in all, and how much of that is spare.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    pub bytes: usize,
    pub spare_bytes: usize,
}

impl<Flow> Default for Room<Flow> {
    fn default() -> Self {
        Self { firm_bytes: 0, spare_bytes: 0, spare: BTreeMap::new() }
    }
}

impl<Flow: PartialEq> Room<Flow> {
    /// The requests that must leave before this one fits, or None if it must stay out.
    pub fn make_way(&self, flow: &Flow, bytes: usize, size: Size) -> Option<Vec<u64>> {
        let mut excess = (self.firm_bytes + self.spare_bytes + bytes).saturating_sub(size.bytes);
        let (mut others, mut leaving) =
            (self.spare.iter().take_while(|(_, (other, _))| other != flow), Vec::new());
        while excess > 0 {
            let (number, (_, freed)) = others.next()?;
            excess = excess.saturating_sub(*freed);
            leaving.push(*number);
        }
        Some(leaving)
    }

    /// Counts a request, whether or not it fits.
    pub fn enter(&mut self, number: u64, flow: Flow, bytes: usize, size: Size) {
        if self.firm_bytes + bytes + size.spare_bytes <= size.bytes {
            self.firm_bytes += bytes;
        } else {
            self.spare_bytes += bytes;
            self.spare.insert(number, (flow, bytes));
        }
    }

    /// A request now needs so many bytes fewer.
    pub fn shrink(&mut self, number: u64, by_bytes: usize) {
        match self.spare.get_mut(&number) {
            Some((_, bytes)) => (*bytes, self.spare_bytes) = (*bytes - by_bytes, self.spare_bytes - by_bytes),
            None => self.firm_bytes -= by_bytes,
        }
    }

    pub fn leave(&mut self, number: u64, bytes: usize) {
        self.shrink(number, bytes);
        self.spare.remove(&number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIZE: Size = Size { bytes: 100, spare_bytes: 30 };

    #[test]
    fn only_the_oldest_in_the_spare_room_give_way_and_only_to_another_flow() {
        let mut room = Room::default();
        for number in 0..10 {
            assert_eq!(room.make_way(&"dead", 10, SIZE), Some(Vec::new()));
            room.enter(number, "dead", 10, SIZE);
        }
        assert_eq!(room.make_way(&"dead", 1, SIZE), None);
        assert_eq!(room.make_way(&"sound", 11, SIZE), Some(vec![7, 8]));
        assert_eq!(room.make_way(&"sound", 31, SIZE), None);
        (0..10).for_each(|number| room.leave(number, 10));
        assert_eq!(room.make_way(&"dead", 100, SIZE), Some(Vec::new()));
    }
}
