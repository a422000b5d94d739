mod room;
#[path = "../../../format/tests/support/mod.rs"]
mod support;
mod vectors;
