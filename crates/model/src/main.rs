//! Runs the searches that take too long for the tests, and prints what each found.

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use keelway_model::network::checks::{COLD_STARTS, RECOVERIES, WALKS};
use keelway_model::{Search, committee, network, search};

const USAGE: &str = "Usage: keelway-model THREADS committee [NAME]
       keelway-model THREADS network [BOUNDS]
       keelway-model THREADS cold-starts
       keelway-model THREADS walks COUNT [BOUNDS]";

fn main() -> ExitCode {
    let args = Vec::from_iter(std::env::args().skip(1));
    match run(&Vec::from_iter(args.iter().map(String::as_str))) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error}");
            ExitCode::FAILURE
        }
    }
}

fn run(args: &[&str]) -> Result<(), String> {
    let [threads, model, rest @ ..] = args else { return Err(USAGE.into()) };
    let threads = threads.parse().ok().filter(|threads| *threads > 0).ok_or(USAGE)?;
    match (*model, rest) {
        ("committee", name) => committee::checks::quick()
            .chain(committee::checks::wide())
            .filter(|(own, ..)| own.contains(&name.join(" ")))
            .try_for_each(|(name, bounds, promises)| report(name, || search(bounds, promises, threads))),
        ("network", given) => given_or(given, &[COLD_STARTS, RECOVERIES].concat())
            .try_for_each(|text| search_network(&text, threads)),
        ("cold-starts", []) => COLD_STARTS.iter().try_for_each(|text| search_network(text, threads)),
        ("walks", [count, given @ ..]) => {
            let count = count.parse().map_err(|_| USAGE)?;
            let mut texts = given_or(given, WALKS).flat_map(|text| [text.clone() + " stepwise=1", text]);
            texts.try_for_each(|text| walk(&text, count, threads))
        }
        _ => Err(USAGE.into()),
    }
}

fn given_or(given: &[&str], listed: &[&str]) -> impl Iterator<Item = String> + use<> {
    let listed = Vec::from_iter(listed.iter().map(ToString::to_string));
    if given.is_empty() { listed } else { vec![given.join(" ")] }.into_iter()
}

fn search_network(text: &str, threads: usize) -> Result<(), String> {
    let bounds: network::Bounds = text.parse()?;
    report(text, || search(bounds, network::PROMISES, threads))
}

fn report<Step: Debug>(name: &str, search: impl FnOnce() -> Search<Step>) -> Result<(), String> {
    let (began, search) = (Instant::now(), search());
    println!("{name}: {} states in {:.1?}", search.states, began.elapsed());
    search.counterexample.map_or(Ok(()), |(promise, steps)| Err(trace(promise, &steps)))
}

fn walk(text: &str, count: usize, threads: usize) -> Result<(), String> {
    let (began, bounds) = (Instant::now(), &text.parse()?);
    let shortest = std::thread::scope(|scope| {
        let share = |first| {
            move || (first..count).step_by(threads).find_map(|seed| network::walk(bounds, seed as u64))
        };
        let walkers = Vec::from_iter((0..threads).map(|first| scope.spawn(share(first))));
        walkers
            .into_iter()
            .filter_map(|walker| walker.join().expect("a walk does not panic"))
            .min_by_key(Vec::len)
    });
    println!("{text}: up to {count} walks in {:.1?}", began.elapsed());
    shortest.map_or(Ok(()), |steps| Err(trace(network::SAFE, &steps)))
}

fn trace(promise: &str, steps: &[impl Debug]) -> String {
    steps.iter().fold(format!("broken: {promise}"), |text, step| format!("{text}\n  {step:?}"))
}
