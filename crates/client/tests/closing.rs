//! A call that meets the end of its client still ends.

use futures::FutureExt;
use keelway_client::format::NsId;
use keelway_client::{Client, Options};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{net::TcpListener, thread};
use tokio::runtime::Builder;

#[test]
fn no_flush_outlasts_a_client_that_ends_while_other_threads_call_it() {
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", silent.local_addr().unwrap());
    for round in 0..300 {
        let runtime = Builder::new_current_thread().enable_all().build().unwrap();
        let client =
            runtime.block_on(async { Client::start(Options::new([&url], NsId::default())).unwrap() });
        let (has_begun, has_ended) = (AtomicBool::new(false), AtomicBool::new(false));
        let flushes: Vec<_> = thread::scope(|scope| {
            let call = || {
                let goes_on = |_: &u32| !has_ended.load(Ordering::SeqCst);
                let flush = |_| (client.flush(), has_begun.store(true, Ordering::SeqCst)).0;
                Vec::from_iter((0..2000).take_while(goes_on).map(flush))
            };
            let callers = [(); 3].map(|()| scope.spawn(call));
            while !has_begun.load(Ordering::SeqCst) {
                thread::yield_now();
            }
            drop(runtime);
            has_ended.store(true, Ordering::SeqCst);
            callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
        });
        assert!(flushes.into_iter().all(|flush| flush.now_or_never().is_some()), "round {round}");
    }
}
