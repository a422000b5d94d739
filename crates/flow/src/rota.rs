//! The fair queue: whoever has something waiting gets a turn, in a circle.
//!
//! A [`Rota`] only keeps the order of turns. What waits, and how much one turn takes, is its user's choice. Rotas nest,
//! so that for example namespaces take turns, and within each the connections do.

use foldhash::HashMap;
use std::collections::VecDeque;
use std::hash::Hash;

pub struct Rota<K, V> {
    members: HashMap<K, V>,
    order: VecDeque<K>,
}

impl<K, V> Default for Rota<K, V> {
    fn default() -> Self {
        Self { members: HashMap::default(), order: VecDeque::new() }
    }
}

impl<K: Copy + Eq + Hash, V> Rota<K, V> {
    /// What `key` has waiting. A newcomer's turn comes after everybody else's.
    pub fn join(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.members.entry(key).or_insert_with(|| {
            self.order.push_back(key);
            V::default()
        })
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.members.get(key)
    }

    pub fn get_mut(&mut self, key: &K) -> Option<&mut V> {
        self.members.get_mut(key)
    }

    /// In no fixed order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.members.iter()
    }

    pub fn len(&self) -> usize {
        self.order.len()
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Gives the next member its turn, which returns whether that member stays. Returns whether any member is left.
    pub fn serve(&mut self, turn: impl FnOnce(K, &mut V) -> bool) -> bool {
        if let Some(key) = self.order.pop_front() {
            if turn(key, self.members.get_mut(&key).expect("the order lists members")) {
                self.order.push_back(key);
            } else {
                self.members.remove(&key);
            }
        }
        !self.order.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_newcomer_waits_for_one_round_however_much_the_others_have() {
        let (mut rota, mut served) = (Rota::<char, u32>::default(), String::new());
        for (key, count) in [('a', 4), ('b', 2), ('a', 1), ('c', 1)] {
            *rota.join(key) += count;
        }
        while rota.serve(|key, left| {
            served.push(key);
            *left -= 1;
            *left > 0
        }) {}
        assert_eq!(served, "abcabaaa");
    }
}
