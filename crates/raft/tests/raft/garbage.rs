//! Nonsense from members must cause no panic, and nonsense from strangers must cause nothing at all.

use bytes::Bytes;
use keelway_raft::{Ballot, Base, Config, Entry, Gate, Message, Raft, Standing, StartId};
use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::world::{A, B, C, D, E, Name, World, ms};

/// Values close enough to a replica's own to get past its first checks, and extreme ones.
struct Nonsense(ChaCha8Rng);

impl Nonsense {
    fn near(&mut self, real: u64) -> u64 {
        match self.0.random_range(0..10) {
            0 => *[0, 1, u64::MAX - 1, u64::MAX].choose(&mut self.0).unwrap(),
            1..4 => real.saturating_add(self.0.random_range(0..6)).saturating_sub(3),
            _ => real,
        }
    }

    fn start(&mut self) -> StartId {
        StartId([self.0.random_range(1..5); 16])
    }

    fn names(&mut self) -> Vec<Name> {
        (0..self.0.random_range(0..3)).map(|_| self.0.random_range(A..=E)).collect()
    }

    fn config(&mut self) -> Config<Name> {
        let rejoins = self.names().into_iter().map(|name| (name, self.start())).collect();
        let (voters, outgoing, learners) = (self.names(), self.names(), self.names());
        Config { generation: self.near(1), voters, outgoing, learners, rejoins }
    }

    fn message(&mut self, raft: &Raft<Name>) -> Message<Name> {
        let (last, last_term) = (raft.last_index(), raft.base_at(raft.last_index()).term);
        let ahead = u64::from(self.0.random_ratio(1, 5));
        let (term, other_term) = (self.near(raft.term().saturating_add(ahead)), self.near(last_term));
        let [index, second, commit] = [last, last, raft.commit()].map(|real| self.near(real));
        let gate = *[Gate::Closed, Gate::Empty, Gate::Vouched, Gate::Lifted { at: second }]
            .choose(&mut self.0)
            .unwrap();
        let standing = Standing { start: self.start(), gate, is_copy: gate == Gate::Empty };
        let ballot = Ballot {
            term,
            start: self.start(),
            last_term: other_term,
            last_index: index,
            generation: second,
        };
        match self.0.random_range(0..18) {
            0 => Message::PreVote(ballot),
            1 => Message::PreVoteAnswer {
                term: self.near(raft.term().saturating_add(1)),
                granted: true,
                standing,
            },
            2 => Message::Vote(ballot),
            3 => Message::VoteGranted { term, candidate: self.start(), standing },
            4 | 5 => Message::Ack { term, standing, held: index, acked: second, commit },
            6 => {
                Message::Miss { term, standing, prev_index: index, hint_index: second, hint_term: other_term }
            }
            7 => Message::Stale { term },
            8 => Message::Seek,
            9 => Message::Doubt { term },
            10 => Message::Resign { term },
            11 => Message::TakeOver { term },
            12 => Message::Stranded { standing },
            13 => Message::Notice { term, commit, held_by_all: second },
            _ => {
                let entries = (0..self.0.random_range(0..3))
                    .map(|_| Entry {
                        term: self.near(raft.term()),
                        config: self.0.random_ratio(1, 6).then(|| Box::new(self.config())),
                        data: Bytes::new(),
                    })
                    .collect();
                Message::Append {
                    term,
                    prev_index: index,
                    prev_term: other_term,
                    entries,
                    commit,
                    held_by_all: second,
                }
            }
        }
    }
}

#[test]
fn nonsense_from_members_causes_no_panic() {
    let world = World::led_by_a(&[A, B, C]);
    for seed in 0..5000 {
        let mut nonsense = Nonsense(ChaCha8Rng::seed_from_u64(seed));
        let (mut raft, mut now) = (world.raft(A + (seed % 2) as Name).clone(), world.now);
        for _ in 0..200 {
            let (from, index) = (nonsense.0.random_range(A..=D), nonsense.near(raft.last_index()));
            match nonsense.0.random_range(0..30) {
                0 => raft.reject(now, index),
                1 => raft.restore(
                    now,
                    Base { index, term: nonsense.near(raft.term()), config: nonsense.config() },
                ),
                2 => raft.compact(index, 0),
                3 => _ = raft.propose(now, Bytes::new()),
                4 => _ = raft.set_learners(now, nonsense.names()),
                5 => {
                    _ = raft
                        .enter_joint(now, nonsense.names(), Default::default())
                        .or_else(|_| raft.leave_joint(now))
                }
                6..9 => raft.checked(now, index),
                9..12 => raft.flushed(now, u64::MAX),
                12 => {
                    now += ms(nonsense.0.random_range(0..1000));
                    raft.tick(now);
                }
                _ => {
                    let message = nonsense.message(&raft);
                    let bytes = borsh::to_vec(&message).unwrap();
                    assert_eq!(borsh::from_slice::<Message<Name>>(&bytes).unwrap(), message);
                    raft.step(now, from, message);
                }
            }
            raft.drain(now);
            assert!((raft.first_index() - 1..=raft.last_index()).contains(&raft.commit()), "seed {seed}");
            assert!(raft.acked() <= raft.last_index(), "seed {seed}");
        }
    }
}

#[test]
fn nonsense_from_a_stranger_changes_nothing() {
    let mut world = World::led_by_a(&[A, B, C]);
    let mut nonsense = Nonsense(ChaCha8Rng::seed_from_u64(0));
    for _ in 0..20_000 {
        let name = nonsense.0.random_range(A..=C);
        let message = nonsense.message(world.raft(name));
        world.act(name, |raft, now| raft.step(now, E, message));
        world.run(ms(1));
    }
    for raft in [A, B, C].map(|name| world.raft(name)) {
        assert_eq!((raft.term(), raft.leader(), raft.last_index()), (1, Some(A), 2));
    }
}
