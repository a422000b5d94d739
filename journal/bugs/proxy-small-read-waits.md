# A short read through the proxy waited 40 ms on a kept connection

Scripts: `proxy-small-read-waits`
State: fixed

A model found this while it tried the product as a backend engineer would. A streamed answer leaves in two writes, and the second waited for the caller's delayed acknowledgement of the first. The proxy now sets `TCP_NODELAY`.
