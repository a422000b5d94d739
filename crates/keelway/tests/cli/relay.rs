//! A gateway in front of a node, which the test controls.

use keelway_format::wire::{self, Reply, Request};
use keelway_format::{decode_all, encode};
use std::io::ErrorKind;
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tungstenite::{Error, Message, WebSocket};

const TURN: Duration = Duration::from_millis(2);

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
        if let replies @ [_, ..] = &receive(&mut far)?[..] {
            near.send(Message::binary(replies.to_vec())).ok()?;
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
