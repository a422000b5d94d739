"""A running client must go on when the nodes' certificates come from a new authority that the host already trusts.

A follow is connected over TLS. A second authority is added to the trusted file, and the node gets its certificate and
restarts. The follow must get the next entry, or end with an error. With --control both are trusted from the start.
"""

from hostkit import *


def openssl(net, line):
    if subprocess.run(["openssl", *line.split()], cwd=net.home, capture_output=True).returncode:
        print(f"setup failed: openssl {line}")
        sys.exit(2)


def certify(net, node, authority):
    key = "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    openssl(net, f"req -x509 {key} -subj /CN={authority} -days 30 -out {authority}.pem -keyout {authority}.key")
    openssl(
        net,
        f"req -x509 {key} -subj /CN=node -days 30 -CA {authority}.pem -CAkey {authority}.key -addext basicConstraints=CA:FALSE "
        f"-addext subjectAltName=IP:{node.client_ip} -out {authority}-node.pem -keyout {authority}-node.key",
    )


def serve(net, node, authority):
    node.stop()
    for kind in ("pem", "key"):
        shutil.copy(net.home / f"{authority}-node.{kind}", node.folder / f"tls.{kind}")
    node.start()


def trust(net, *authorities):
    (net.home / "trusted.pem").write_text("".join((net.home / f"{name}.pem").read_text() for name in authorities))


with Network(size=1) as net:
    ns, node = net.create("bids"), net.nodes[0]
    certify(net, node, "old"), certify(net, node, "new")
    trust(net, "old", *["new"] * CONTROL)
    net.env["SSL_CERT_FILE"] = str(net.home / "trusted.pem")
    node.config.write_text(node.config.read_text() + '\n[clients.tls]\ncertificate = "tls.pem"\nkey = "tls.key"\n')
    serve(net, node, "old")
    net.ok("profile", "add", "tls", "--network", net.id, "--node", f"https://{node.client_ip}:7400", "--key", "me")
    follow = net.spawn("read", ns, "--follow", "--profile", "tls", stdout=subprocess.PIPE, stderr=subprocess.PIPE)
    entries, said = collect(follow.stdout), collect(follow.stderr)
    if not wait(lambda: entries, 20):
        print(f"setup failed: {said}")
        sys.exit(2)
    trust(net, "old", "new")
    serve(net, node, "new")
    net.ok("write", ns, "after", "--profile", "tls")
    went_on = wait(lambda: len(entries) > 1 or follow.poll() is not None, 45)
finish(
    not went_on,
    f"a new client writes; the running follow has {len(entries)} of 2 entries, and said {said or 'nothing'}",
)
