//! Runs the searches whose names contain the first argument, or all of them, and prints what each found.

use std::process::ExitCode;
use std::time::Instant;

use keelway_model::checks::{PROMISES, WIDE, quick};

fn main() -> ExitCode {
    let wanted = std::env::args().nth(1).unwrap_or_default();
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let wide = WIDE.iter().map(|(name, bounds)| (*name, *bounds, PROMISES));
    for (name, bounds, promises) in quick().chain(wide).filter(|(name, ..)| name.contains(&wanted)) {
        let began = Instant::now();
        let search = keelway_model::search(bounds, promises, threads);
        println!("{name}: {} states in {:.1?}", search.states, began.elapsed());
        if let Some((promise, steps)) = search.counterexample {
            println!("broken: {promise}");
            steps.iter().for_each(|step| println!("  {step:?}"));
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
