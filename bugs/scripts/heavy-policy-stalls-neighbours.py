"""An app has a few namespaces whose policies are long but name few keys: it granted one key again and again. They fall asleep
after a second. Somebody looks them up now and then, which needs no token. How long do a neighbour's writes wait?
In the control nobody looks them up."""

from rightskit import *

COUNT = int(os.environ.get("HEAVY", 3))
with Network() as net:
    link, action, other = Socket(net.nodes[0].port), grant([Key().public] * 16384), net.create("neighbour")
    heavy = [net.create(f"heavy{i}") for i in range(COUNT)]
    for ns in heavy:
        for _ in range(127):
            assert link.submit(net.owner.write(ns, action, 5))[0] == "saved"
    time.sleep(32)
    probe, terms = (
        Probe(net.nodes[1].port, lambda: net.owner.write(other, data(b"bid")), every=0.01),
        net.total("terms_led_total"),
    )
    start = now()
    for _ in range(8):
        for ns in [] if CONTROL else heavy:
            assert get(net.nodes[0], f"/v1/ns/{ns.hex()}")[0] == 200
        time.sleep(2.7)
    probe.stop()
    slow = [wait for wait in probe.waits() if wait > 150]
    terms = net.total("terms_led_total") - terms
done(
    len(slow) >= 6,
    f"{0 if CONTROL else 8 * COUNT} look-ups in {now() - start:.0f} s: {len(slow)} of a neighbour's writes waited over 150 ms, "
    f"{sum(slow) / 1000:.1f} s in all ({probe.summary()}, {terms:.0f} new terms)",
)
