//! The HTTP exchange that opens a WebSocket.
//!
//! The library's own panics on an overlong accept header, reads an endless answer into memory, and
//! gives up at 25 headers, which a proxy may pass.

use base64::{Engine, engine::general_purpose::STANDARD};
use http::Uri;
use std::error::Error;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

const ANSWER_BYTES: u64 = 64 << 10;
const ANSWER_HEADERS: usize = 128;
/// Small, so that later reads go around it.
const BUFFER_BYTES: usize = 256;
/// From RFC 6455.
const KEY_SUFFIX: &str = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

/// The `Sec-WebSocket-Accept` that answers a `Sec-WebSocket-Key`.
pub fn accept_for(key: impl AsRef<[u8]>) -> String {
    STANDARD.encode(sha1_smol::Sha1::from([key.as_ref(), KEY_SUFFIX.as_bytes()].concat()).digest().bytes())
}

/// Returns the stream, at its first frame.
pub(crate) async fn upgrade<S: AsyncRead + AsyncWrite + Unpin>(
    stream: S,
    uri: &Uri,
) -> Result<BufReader<S>, Box<dyn Error + Send + Sync>> {
    let mut stream = BufReader::with_capacity(BUFFER_BYTES, stream);
    let host = uri.authority().and_then(|whole| whole.as_str().rsplit('@').next()).unwrap_or_default();
    let (path, key) = (uri.path(), STANDARD.encode(rand::random::<[u8; 16]>()));
    let request = format!(
        "GET {path} HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\
         Sec-WebSocket-Key: {key}\r\nSec-WebSocket-Version: 13\r\n\r\n"
    );
    stream.write_all(request.as_bytes()).await?;
    stream.flush().await?;

    let (mut head, mut limited) = (Vec::new(), (&mut stream).take(ANSWER_BYTES));
    while limited.read_until(b'\n', &mut head).await? > "\r\n".len() {}
    let mut headers = vec![httparse::EMPTY_HEADER; ANSWER_HEADERS];
    let mut answer = httparse::Response::new(&mut headers);
    let parsed = answer.parse(&head).map_err(|error| format!("its answer is not HTTP: {error}"))?;
    let accepts = |header: &httparse::Header| {
        header.name.eq_ignore_ascii_case("sec-websocket-accept")
            && header.value == accept_for(&key).as_bytes()
    };
    match answer.code.filter(|_| parsed.is_complete()) {
        None => Err("its answer to the WebSocket request is cut short or too long".into()),
        Some(101) if answer.headers.iter().any(accepts) => Ok(stream),
        Some(101) => Err("its answer is not for this WebSocket request".into()),
        Some(426) => {
            Err("it takes no clear text, or a proxy has dropped the request to upgrade: use https://".into())
        }
        Some(429) => Err("it takes no more connections, or none from this address".into()),
        Some(code) => Err(format!("it answers with HTTP status {code}, not with a WebSocket").into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network_of;
    use keelway_format::wire::{Reply, VERSION};
    use keelway_format::{NsId, PublicKey, Time, encode};
    use tokio::net::TcpListener;

    const NETWORK: NsId = NsId([7; 32]);

    /// Asks a server that sends this status and these headers, with a ping and its greeting in the same packet.
    async fn ask(status: &str, headers: impl Fn(&str) -> String) -> Result<NsId, String> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let serve = async {
            let (mut stream, mut request) =
                (BufReader::new(listener.accept().await.unwrap().0), String::new());
            while stream.read_line(&mut request).await.unwrap() > 2 {}
            assert!(request.starts_with(&format!("GET /bus/v1/socket HTTP/1.1\r\nHost: {address}\r\n")));
            let key = request.lines().find_map(|line| line.strip_prefix("Sec-WebSocket-Key: ")).unwrap();
            let head = format!("HTTP/1.1 {status}\r\n{}\r\n", headers(&accept_for(key)));
            let (node, time) = (PublicKey([1; 32]), Time(0));
            let hello = encode(&Reply::Hello { version: VERSION, network: NETWORK, node, time });
            _ = stream
                .write_all(&[head.as_bytes(), &[0x89, 0, 0x82, hello.len() as u8], &hello].concat())
                .await;
            stream
        };
        let url = format!("http://user@{address}/bus");
        tokio::join!(network_of(&url), serve).0.map_err(|error| error.to_string())
    }

    #[tokio::test]
    async fn a_proxy_may_add_headers_but_not_without_end() {
        let with = |extra: String| move |accept: &str| format!("{extra}sec-websocket-accept: {accept}\r\n");
        assert_eq!(ask("101 OK", with("Via: proxy\r\n".repeat(100))).await, Ok(NETWORK));
        let endless = format!("Via: {}\r\n", "a".repeat(ANSWER_BYTES as usize));
        assert!(ask("101 OK", with(endless)).await.unwrap_err().contains("too long"));
    }

    #[tokio::test]
    async fn a_wrong_answer_is_an_error() {
        assert_eq!(accept_for("dGhlIHNhbXBsZSBub25jZQ=="), "s3pPLMBiTxaQ9kYGzzhZRbK+xOo=");
        let overlong = |_: &str| format!("Sec-WebSocket-Accept: {}\r\n", "A".repeat(64));
        assert!(ask("101 OK", overlong).await.unwrap_err().contains("not for this"));
        assert!(ask("404 Not Found", |_| String::new()).await.unwrap_err().contains("404"));
    }
}
