# Silent connections shut the proxy to all new callers

Scripts: `idle-connections-shut-the-proxy`
State: fixed

A model that tested 0.6.0 found it. Beside 4,096 connections that sent nothing, no write and no probe was answered.

The proxy accepted a connection only once it had a free place, and nothing ended one that was idle.

Once all seats are taken, the connection that has gone longest with no call that has the token now gives way, if that has lasted half a second (`proxy/connections.rs`). So half a request holds no seat either. There are also 256 seats that reads cannot take, so streams do not shut out writes and probes.
A time limit on idle connections would close pooled ones when nobody needs their seats, and keep newcomers out until it had passed.

`test_silent_connections_give_way_and_an_open_stream_does_not` shows it. While the proxy is full, a pool's idle connection may be closed.
