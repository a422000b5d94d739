# Idle connections can shut out the proxy's health probes

Scripts: none
State: open

The proxy takes 4,096 connections at once, and an idle one keeps its place. So that many would keep `/livez` and `/readyz` from being answered. This is from reading the code, and has not been shown on a running proxy.
