# A proxy's stream that cannot start answers 200, and never says why

Scripts: `proxy-stream-hides-why`
State: fixed

Two models that tested the clients and recovery found it. A stream from a trimmed number, or from a cursor that had diverged, got status 200 and then broke off with no byte. A caller that reconnects did so for ever.

The proxy answered once a read had its head, but both faults show only with the first page. It now reads the first entry before it answers. A stream that fails midway still breaks off, and the next call from that place says why. That costs a stream from a number or a cursor one more round trip.

The test is `test_a_stream_says_why_it_cannot_start` in `conformance/test_proxy.py`.
