# A node on a shared host

## The problem
Hosting nodes run other people's programs. As user 65534, against default settings, we read a private payload in the journal,
blocked an app and vouched through the admin port. By making the note's folder in `/dev/shm` first, we stopped the node, and
with links in it we had the node overwrite its own key. With 1,024 files allowed, 1,100 idle connections ended a node with a
disk error.

## Who may command a node
| Option | Verdict |
|---|---|
| A Unix socket | The cleanest rule, but a second listener, a second kind of client in every tool, and a path limit of 108 bytes that test folders pass |
| Look up the caller's user in the kernel's table of TCP sockets | No step changes for the operator. It is for Linux only, reads a table as long as the node has clients, and trusts any proxy that root runs |
| A token in `node.toml` | One more secret to make, copy and rotate |
| **A token in the data folder, new at each start** | Chosen. Whoever can read the data may command the node |

While a node is down, a neighbour can listen on its port and be sent the token. That token never works again.
`/status` stays open: it holds counters and what `/v1/seats` tells anybody.

## The note's folder
Refusing a folder that another user owns would be safe, and would let that user keep the node down, since nobody else may delete
it from a sticky folder. So the node looks for a folder of its own under the name's prefix, and makes one with a random suffix if
the name is taken. It never makes a second while it has one, so an old note cannot come back.

The first draft ran `chmod 700` on the data folder. That would ruin a host whose operator had set `data = "/var/lib"`. The node
now creates the folder private, runs under umask 077, and closes only the two folders that are its own.

## Open files
Lowering `max_connections` to fit the limit was not enough, since the peer port let in 2,048 strangers of its own, and each
refusal on the client port held a file in a task. All sockets now draw on one count, with a ceiling for each kind.

## Keepalives
Linux ends a connection at a keepalive tick if `TCP_USER_TIMEOUT` has passed since the last packet and one probe is unanswered.
With 60 s of idle time and a limit of 20 s, a single lost probe was always fatal. The limit now spans four probes. Links probe
after 12 s in order to keep the limit at 20 s. Clients have no such limit, since it also ends a reader whose window stays shut.
