//! The roster, and the repairs that follow from it. Nothing here is on a write's path.

mod canvass;
pub(crate) mod repair;
pub(crate) mod roster;

pub(crate) struct Control {
    pub folded: roster::Folded,
    pub canvass: canvass::Canvass,
}
