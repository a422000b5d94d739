# Many reads of large entries through one client overflow its node

Scripts: `proxy-reads-overflow-node`
State: open for lack of time

A model that tested the connectors found it. Of 100 callers who read four entries of 1 MB through one proxy, half get 504, and the node drops the proxy as slow again and again.

Three limits disagree. A client asks for each read's next page whatever its budget says, the gateway admits 128 such reads, and the node gives a connection up once 32 MiB of replies wait.
The cure for `many-lots-pass-budget` does not reach it, since each of the proxy's reads has a consumer of its own.

Left to try: have the gateway admit no more reads than the connection's queue can hold.
