# Floods over HTTP escape the shares that hold on a socket

Scripts: `http-forger-is-not-slowed`, `streams-after-recovery-shut-out-readers`
State: fixed

A model that tested the limits found both.

One HTTP connection had 20,000 forgeries checked in 10 s, where a socket has about 600. The quarantine and the limit on strangers' keys went by session, and each HTTP request has its own. A session's number now also names its connection, and both limits go by that. One session for a whole connection would have been simpler, but behind a reverse proxy it could hand one caller's late page to another.

That fix slowed the innocent, as a model that tested it pointed out: a reverse proxy gives the forger's connection to its next callers. Now the answer to a forged write, token or ticket waits 20 ms and closes the connection. It costs the proxy a new connection for each forgery.

After a recovery, 2,000 streams of one namespace shut out the readers of all others. Each fetched the whole policy to learn its era, and waited for one of the node's two places in order of arrival. Now only the first caller for each namespace waits for a place, and those behind it use what it has found.

The tests are `a_forgery_is_the_last_request_of_its_connection` and `a_crowd_for_one_namespace_holds_up_no_other`. Two calls for one policy no longer run side by side.
