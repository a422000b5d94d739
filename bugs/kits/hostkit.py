"""fieldnet.py's network inside private network and mount namespaces, where node N has the address 127.0.1.N.

Needs `unshare`, `ip` and root. Nothing here touches the host's own links, mounts or firewall.
"""

import os, subprocess, sys

if not os.environ.get("HOSTKIT_INSIDE"):
    if subprocess.run(["unshare", "-nm", "true"]).returncode:
        print("setup failed: cannot make namespaces")
        sys.exit(2)
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, *sys.argv], {**os.environ, "HOSTKIT_INSIDE": "1"})

import fieldnet
from fieldkit import *

CONTROL = "--control" in sys.argv


def sh(line):
    if subprocess.run(line, shell=True).returncode:
        print(f"setup failed: {line}")
        sys.exit(2)


def crashed(kind, error, trace):
    sys.__excepthook__(kind, error, trace)
    print(f"setup failed: {error!r}", flush=True)
    os._exit(2)


sys.excepthook = crashed
sh("ip link set lo up mtu 1500")


class Host(Node):
    """Talks to its peers from and at its own address. Every node serves clients on port 7400 of 127.0.2.N."""

    subnet, peer_name = "127.0.1", None

    def new_ports(self):
        self.number = int(self.name[1:])
        self.ip, self.client_ip = f"{self.subnet}.{self.number}", f"127.0.2.{self.number}"
        self.peer, self.client, self.admin = 7401, 7400, 7500 + self.number
        self.url = f"http://{self.client_ip}:7400"

    def init(self, *flags, url=None):
        self.folder.mkdir(exist_ok=True)
        host = self.peer_name.format(self.number) if self.peer_name else self.ip
        made = self.net.ok(
            "node",
            "init",
            "--name",
            self.name,
            "--site",
            self.name,
            "--operator",
            f"op-{self.name}",
            "--notes",
            self.notes,
            "--peers-listen",
            f"{self.ip}:7401",
            "--peers-advertise",
            f"{host}:7401",
            "--clients-listen",
            f"{self.client_ip}:7400",
            "--clients-advertise",
            url or self.url,
            "--admin-listen",
            f"127.0.0.1:{self.admin}",
            *flags,
            cwd=self.folder,
        )
        text = self.config.read_text()
        if "dial_from" not in text:
            self.config.write_text(text.replace("[peers]\n", f'[peers]\ndial_from = "{self.ip}"\n'))
        return made

    def metric(self, name):
        text = get(f"http://127.0.0.1:{self.admin}/metrics", 3)[1]
        return next((float(line.split()[1]) for line in text.split("\n") if line.startswith(f"keelway_{name} ")), None)


fieldnet.Node = Host


def shape(rates):
    """Limits what each of these nodes sends to its peers, in Mbit/s. Clients' traffic is not limited."""
    subprocess.run("tc qdisc del dev lo root", shell=True, stderr=subprocess.DEVNULL)
    sh("iptables -t mangle -F")
    if rates:
        sh("tc qdisc add dev lo root handle 1: htb")
    for node, mbit in rates.items():
        sh(f"tc class add dev lo parent 1: classid 1:{node.number} htb rate {int(mbit * 1000)}kbit quantum 1514")
        sh(f"iptables -t mangle -A OUTPUT -s {node.ip} -d 127.0.1.0/24 -j CLASSIFY --set-class 1:{node.number}")


def replace_file(net, path, text):
    """Puts other text at a path such as /etc/hosts, in this mount namespace alone. Returns the file to edit."""
    own = net.home / path.replace("/", "_")
    own.write_text(text)
    sh(f"mount --bind {own} {path}")
    return own
