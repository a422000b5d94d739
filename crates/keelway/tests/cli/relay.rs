//! A gateway in front of a node, which the test controls.

use crate::shell::{Shell, text};
use keelway_format::wire::{self, Reply, Request};
use keelway_format::{decode_all, encode};
use std::io::ErrorKind;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tungstenite::{Error, Message, WebSocket};

const TURN: Duration = Duration::from_millis(2);

/// Gives `run` the flags with which a command knows no node but the relay.
pub fn relayed<T: Send>(
    shell: &Shell,
    meddle: impl FnMut(&Request) -> Option<Reply> + Send,
    run: impl FnOnce(&str) -> T + Send,
) -> T {
    let network = text(&shell.json(0, "keelway dev status")["network"]);
    relay(&text(&shell.nodes()[0]["url"]), meddle, |url| {
        let profile = format!("relay{}", url.rsplit(':').next().unwrap());
        shell.ok(&format!("keelway profile add {profile} --network {network} --node {url} --key dev"));
        run(&format!("--profile {profile}"))
    })
}

/// Runs `work` with the relay's URL. `meddle` sees each request before the node does, and may answer in its place.
pub fn relay<T: Send>(
    node: &str,
    mut meddle: impl FnMut(&Request) -> Option<Reply> + Send,
    work: impl FnOnce(&str) -> T + Send,
) -> T {
    let (listener, is_done) = (TcpListener::bind("127.0.0.1:0").unwrap(), AtomicBool::new(false));
    let address = listener.local_addr().unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for near in listener.incoming().take_while(|_| !is_done.load(Ordering::SeqCst)) {
                serve(near.unwrap(), node, &mut meddle);
            }
        });
        let worked = scope.spawn(|| work(&format!("http://{address}"))).join();
        is_done.store(true, Ordering::SeqCst);
        drop(TcpStream::connect(address));
        worked.unwrap()
    })
}

/// Ends with the connection.
fn serve(near: TcpStream, node: &str, meddle: &mut impl FnMut(&Request) -> Option<Reply>) -> Option<()> {
    let address = node.trim_start_matches("http://");
    let far = TcpStream::connect(address).unwrap();
    let (mut far, _) = tungstenite::client(format!("ws://{address}{}", wire::PATH), far).unwrap();
    let mut near = tungstenite::accept(near).ok()?;
    loop {
        for request in decode_all::<Request>(&receive(&mut near)?).unwrap() {
            match meddle(&request) {
                Some(reply) => near.send(Message::binary(encode(&reply))).ok()?,
                None => far.send(Message::binary(encode(&request))).ok()?,
            }
        }
        for mut reply in decode_all::<Reply>(&receive(&mut far)?).unwrap() {
            if let Reply::Located { location, .. } = &mut reply {
                location.members.clear();
            }
            near.send(Message::binary(encode(&reply))).ok()?;
        }
    }
}

/// A message, which is empty if none came within a turn.
fn receive(socket: &mut WebSocket<TcpStream>) -> Option<Vec<u8>> {
    socket.get_ref().set_read_timeout(Some(TURN)).ok()?;
    match socket.read() {
        Ok(Message::Binary(bytes)) => Some(bytes.into()),
        Ok(_) => Some(Vec::new()),
        Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => Some(Vec::new()),
        Err(_) => None,
    }
}
