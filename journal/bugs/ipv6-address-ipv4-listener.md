# A node that advertised an IPv6 address listened only on IPv4

Scripts: `ipv6-address-ipv4-listener`
State: fixed

A model found this while it tried the product as an operator would. The listeners default to `0.0.0.0`.

A default of `[::]` fails on hosts with no IPv6, and opens ports that an IPv4 firewall does not cover. A check in `node init` misses edited files and names. So at each start the node looks up its advertised hosts, for at most 2 s, and listens at `[::]` in place of `0.0.0.0` if they have only IPv6 addresses.

The test is `a_node_listens_at_an_advertised_host_that_has_only_ipv6`.
