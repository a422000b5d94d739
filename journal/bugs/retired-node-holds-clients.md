# Retired nodes that run again hold up clients, and mislead `status`

Scripts: `retired-node-holds-clients`
State: open for lack of time

A model that tested recoveries found it. Three founders are replaced, retired and started again, and they are first in the client's profile. The three living nodes then lose power and return, and serve a client that knows only one of them.

A write with the whole profile took 6 s in the script, and 14 s or its whole time-out in the first trial. `status` exits 4, says that no committee has a quorum, and says that each living node "does not store its leader's batches". No data was harmed. With the retired nodes off, the write takes under a second and `status` exits 0.

The cause has not been traced. Until it is, keep retired nodes off, and take their URLs out of profiles.
