# Idle connections can shut out the proxy's health probes

Scripts: none
State: fixed

It was known from reading the code, and was later shown and fixed as [idle-connections-shut-the-proxy](idle-connections-shut-the-proxy.md).
