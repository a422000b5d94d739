//! Keeps a crowd of writes at its gateways, where each is checked once, and not at the leader.
//!
//! Once a committee owes this gateway many answers, each namespace gets a window: so many writes may be
//! out, and the rest are held in their order of arrival. [`super::sizing`] says how many.
//! Writes that are sent again after a stall go through it too.
//! A change that has a pass is never held, and a quiet route has no windows.
//!
//! A large write must also wait for its committee's pipe, which the windows take turns at. So little
//! stands in front of a small write on the link, and no burst can overflow the link and break it.

use super::sizing::{Objection, Round, Sizing};
use super::{Call, Open, Way};
use crate::host::Host;
use foldhash::HashMap;
use keelway_format::{NsId, Prefix};
use keelway_marks::{mark, rule};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How many checked writes a window holds back, against what it will soon need.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stock {
    Empty,
    Low,
    Plenty,
}

struct Held {
    call: Call,
    /// Its committee and its size, if it is large.
    large: Option<(Prefix, usize)>,
}

/// The large writes for one committee.
#[derive(Default)]
struct Pipe {
    out_bytes: usize,
    /// The windows whose next write waits for room here.
    waiting: VecDeque<NsId>,
}

struct Window {
    sizing: Sizing,
    out: usize,
    /// By order of arrival.
    held: BTreeMap<u64, Held>,
    /// The one write that is being timed, by its order, and when it went. Its answer ends a round.
    timed: Option<(u64, Duration)>,
    is_stirred: bool,
    /// The pipe that it waits for.
    waits_for: Option<Prefix>,
}

impl Window {
    fn send(&mut self, order: u64, now: Duration) {
        self.out += 1;
        self.timed.get_or_insert((order, now));
    }

    fn stock(&self) -> Stock {
        match self.held.len() {
            0 => Stock::Empty,
            held if held < 2 * self.sizing.size => Stock::Low,
            _ => Stock::Plenty,
        }
    }

    /// The next held write, if the window has room for it.
    fn next(&self) -> Option<&Held> {
        self.held.values().next().filter(|_| self.out < self.sizing.size)
    }

    fn send_next(&mut self, now: Duration) -> Call {
        let (order, held) = self.held.pop_first().expect("the caller has seen it");
        self.send(order, now);
        held.call
    }
}

fn large(open: &Open, host: &Host) -> Option<(Prefix, usize)> {
    let is_large = open.ask.bytes >= host.tuning.large_write_bytes && rule("core.large_writes_have_pipes");
    is_large.then_some((open.committee, open.ask.bytes))
}

#[derive(Default)]
pub(super) struct Windows {
    windows: HashMap<NsId, Window>,
    /// Those that may have room for a held write.
    stirred: Vec<NsId>,
    pipes: HashMap<Prefix, Pipe>,
    /// The pipes that may have room for a waiting window, or be unused.
    stirred_pipes: Vec<Prefix>,
}

impl Windows {
    /// `waiting` is how many answers the write's committee owes.
    pub fn enter(&mut self, open: &Open, waiting: usize, host: &mut Host) -> Way {
        let (ns, size, large) = (open.ask.ns(), host.tuning.window_writes, large(open, host));
        let is_calm = waiting <= size && large.is_none() && !self.windows.contains_key(&ns);
        if is_calm || open.has_pass || !rule("core.writes_have_windows") {
            return Way::Direct;
        }
        let window = self.windows.entry(ns).or_insert_with(|| Window {
            sizing: Sizing::new(size, host.now.elapsed),
            out: 0,
            held: BTreeMap::new(),
            timed: None,
            is_stirred: false,
            waits_for: None,
        });
        if !window.held.is_empty() || window.out >= window.sizing.size {
            mark("core.write_held");
            host.counters.writes_held += 1;
        } else if large.is_none() {
            window.send(open.order, host.now.elapsed);
            return Way::Windowed;
        } else if !std::mem::replace(&mut window.is_stirred, true) {
            self.stirred.push(ns);
        }
        window.held.insert(open.order, Held { call: (open.ask.asker.session, open.ask.tag), large });
        window.sizing.had_plenty |= window.stock() == Stock::Plenty;
        Way::Held
    }

    pub fn stock(&self, ns: NsId) -> Stock {
        self.windows.get(&ns).map_or(Stock::Empty, Window::stock)
    }

    pub fn hear(&mut self, ns: NsId, objection: Objection) {
        self.windows.entry(ns).and_modify(|window| window.sizing.hear(objection));
    }

    pub fn answered(&mut self, open: &Open, now: Duration) {
        let window = self.windows.get_mut(&open.ask.ns()).expect("a window stays while it has writes");
        window.sizing.had_plenty |= window.stock() == Stock::Plenty;
        if let Some((_, sent_at)) = window.timed.take_if(|(order, _)| *order == open.order) {
            let round = Round { took: now.saturating_sub(sent_at), out: window.out, held: window.held.len() };
            window.sizing.end_round(round, now);
        }
    }

    pub fn leave(&mut self, open: &Open, way: Way, host: &Host) {
        let ns = open.ask.ns();
        let window = self.windows.get_mut(&ns).expect("a window stays while it has writes");
        if way == Way::Held {
            window.held.remove(&open.order);
        } else {
            window.out -= 1;
            window.timed.take_if(|(order, _)| *order == open.order);
            if let Some((committee, bytes)) = large(open, host) {
                self.pipes.get_mut(&committee).expect("a pipe stays while it has writes").out_bytes -= bytes;
                self.stirred_pipes.push(committee);
            }
        }
        if window.held.is_empty()
            && let Some(committee) = window.waits_for.take()
        {
            self.pipes.entry(committee).or_default().waiting.retain(|waiting| *waiting != ns);
            self.stirred_pipes.push(committee);
        }
        if window.out == 0 && window.held.is_empty() {
            self.windows.remove(&ns);
        } else if !window.held.is_empty() && !std::mem::replace(&mut window.is_stirred, true) {
            self.stirred.push(ns);
        }
    }

    /// The next held write that has room. The caller sends it.
    pub fn release(&mut self, host: &Host) -> Option<Call> {
        loop {
            if let Some(call) = self.release_small(host) {
                return Some(call);
            }
            let committee = *self.stirred_pipes.last()?;
            if let Some(call) = self.release_large(committee, host) {
                return Some(call);
            }
        }
    }

    /// A window whose next write is large is left waiting for its pipe.
    fn release_small(&mut self, host: &Host) -> Option<Call> {
        loop {
            let ns = *self.stirred.last()?;
            if let Some(window) = self.windows.get_mut(&ns) {
                match window.next().map(|held| held.large) {
                    Some(None) => return Some(window.send_next(host.now.elapsed)),
                    Some(Some((committee, _))) if window.waits_for.is_none() => {
                        window.waits_for = Some(committee);
                        self.pipes.entry(committee).or_default().waiting.push_back(ns);
                        self.stirred_pipes.push(committee);
                    }
                    _ => {}
                }
                window.is_stirred = false;
            }
            self.stirred.pop();
        }
    }

    /// Gives one window its turn at the pipe that was stirred last.
    fn release_large(&mut self, committee: Prefix, host: &Host) -> Option<Call> {
        let pipe = self.pipes.entry(committee).or_default();
        let Some(ns) = pipe.waiting.pop_front_if(|_| pipe.out_bytes < host.tuning.large_out_bytes) else {
            if pipe.out_bytes == 0 {
                self.pipes.remove(&committee);
            }
            self.stirred_pipes.pop();
            return None;
        };
        let window = self.windows.get_mut(&ns).expect("a window leaves its pipe with its last held write");
        window.waits_for = None;
        if !std::mem::replace(&mut window.is_stirred, true) {
            self.stirred.push(ns);
        }
        let (_, bytes) = window.next()?.large.filter(|large| large.0 == committee)?;
        pipe.out_bytes += bytes;
        Some(window.send_next(host.now.elapsed))
    }
}
