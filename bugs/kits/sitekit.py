"""Sites in network namespaces of their own, with a wire between them that delays, loses and cuts packets."""

import asyncio, contextlib, ctypes, fcntl, multiprocessing, struct

from surgekit import *

# Carries IP packets between the TUN devices that it is given. Site N has the addresses 127.0.N.*, and site 0 is this
# script, whose packets are neither delayed nor lost. Each line of its input has the values of `Sites.set`.
WIRE = r"""
#define _GNU_SOURCE
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
#define HELD 16384
static struct line { unsigned first, end; struct { double due; int to, len; unsigned char bytes[1504]; } held[HELD]; } lines[8];
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int count, char **args) {
    double delay = atof(args[1]), loss = 0, jitter = 0, mbit = 0, queue = 0, reorder = 0, busy[4] = {0};
    int sites = count - 2, mute = 0, deaf = 0;
    struct pollfd fds[5];
    for (int i = 0; i <= sites; i++) fds[i] = (struct pollfd){i < sites ? atoi(args[2 + i]) : 0, POLLIN};
    for (;;) {
        int is_empty = 1;
        for (struct line *line = lines; line < lines + 8; is_empty &= line->first == line->end, line++)
            for (; line->first != line->end && line->held[line->first % HELD].due <= now(); line->first++) {
                __auto_type packet = &line->held[line->first % HELD];
                (void)!write(fds[packet->to].fd, packet->bytes, packet->len);
            }
        struct timespec pause = {is_empty, 250000};
        ppoll(fds, sites + 1, &pause, 0);
        char text[128] = {0};
        if (fds[sites].revents && (read(0, text, 127) <= 0 ||
            sscanf(text, "%lf %d %d %lf %lf %lf %lf", &loss, &mute, &deaf, &jitter, &mbit, &queue, &reorder) != 7)) return 0;
        for (int from = 0; from < sites; from++) {
            for (int turn = 0; fds[from].revents && turn < 256; turn++) {
                int is_passed = drand48() < reorder;
                struct line *line = &lines[from + 4 * is_passed];
                if (line->end - line->first == HELD) break;
                __auto_type packet = &line->held[line->end % HELD];
                if ((packet->len = read(fds[from].fd, packet->bytes, 1504)) < 20) break;
                int to = packet->to = packet->bytes[18];
                if (packet->bytes[0] >> 4 != 4 || to >= sites) continue;
                if (!from || !to) (void)!write(fds[to].fd, packet->bytes, packet->len);
                else if (from != mute && to != deaf && drand48() >= loss && busy[from] <= now() + queue) {
                    busy[from] = (busy[from] > now() ? busy[from] : now()) + (mbit ? packet->len * 8e-6 / mbit : 0);
                    packet->due = busy[from] + delay + jitter * drand48() + 0.01 * is_passed, line->end++;
                }
            }
        }
    }
}
"""
LIBC, NEW_NET = ctypes.CDLL(None, use_errno=True), 0x40000000


class Sites:
    """Network namespaces a, b and c, joined by packets of 1,500 bytes with a real delay.

    Their connections start with the `congestion` control. If it `is_locked`, the kernel refuses them any other.
    """

    def __init__(self, round_trip, congestion, is_locked=False):
        Placed.sites, self.spaces, taps = self, [], []
        for site in range(4):
            site and LIBC.unshare(NEW_NET) and give_up("cannot make a network namespace")
            self.spaces.append(os.open("/proc/thread-self/ns/net", os.O_RDONLY))
            taps.append(os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK))
            fcntl.ioctl(taps[-1], 0x400454CA, struct.pack("16sH", b"wan", 0x1001))
            sh(f"ip link set lo up && ip addr flush dev lo && ip addr add 127.0.{site}.1/24 dev lo")
            sh("ip link set wan up mtu 1500 txqueuelen 20000 && echo 1 >/proc/sys/net/ipv4/conf/wan/route_localnet")
            lock = f"congctl lock {congestion}" * is_locked
            sh(f"ip route add 127.0.0.0/16 dev wan src 127.0.{site}.1 {lock}")
            # Clients keep to their own site's nodes.
            site and sh("ip rule add pref 1 ipproto tcp dport 7400 prohibit")
            site and not is_locked and sh(f"echo {congestion} >/proc/sys/net/ipv4/tcp_congestion_control")
        self.enter(0)
        with tempfile.TemporaryDirectory() as folder:
            Path(folder, "wire.c").write_text(WIRE)
            sh(f"cc -O2 -o {folder}/wire {folder}/wire.c")
            command = [f"{folder}/wire", str(round_trip / 2), *map(str, taps)]
            self.wire = subprocess.Popen(command, stdin=subprocess.PIPE, pass_fds=taps, bufsize=0)

    def enter(self, site):
        LIBC.setns(self.spaces[site], NEW_NET) and give_up("cannot enter a network namespace")

    @contextlib.contextmanager
    def inside(self, site):
        self.enter(site)
        try:
            yield
        finally:
            self.enter(0)

    def set(self, loss=0, cut=0, mute=0, deaf=0, jitter=0, mbit=0, queue=0, reorder=0):
        """`cut`, `mute` and `deaf` name a site. Each uplink carries `mbit` behind a `queue` of so many seconds.

        The `jitter` keeps the packets' order, and a share of them, `reorder`, is held for 10 ms more.
        """
        self.wire.stdin.write(f"{loss} {mute or cut} {deaf or cut} {jitter} {mbit} {queue} {reorder}\n".encode())

    def connections(self, site):
        """The words that `ss` has for each connection between nodes that ends in this site."""
        with self.inside(site):
            text = subprocess.getoutput("ss -tinH '( sport = :7401 or dport = :7401 )'").replace("\n\t", " ")
        return [line.split() for line in text.split("\n") if line]


class Placed(Host):
    """Nodes 1, 4, 7 are in site a, nodes 2, 5, 8 in site b, and so on."""

    def new_ports(self):
        self.number = int(self.name[1:])
        self.site = (self.number - 1) % 3 + 1
        self.ip = f"127.0.{self.site}.{10 + self.number}"
        self.url = f"http://{self.ip}:7400"

    def init(self):
        self.folder.mkdir()
        flags = {"name": self.name, "site": " abc"[self.site], "operator": f"op-{self.name}", "notes": self.notes}
        flags |= {"peers-listen": f"{self.ip}:7401", "peers-advertise": f"{self.ip}:7401"}
        flags |= {"clients-listen": f"{self.ip}:7400", "clients-advertise": self.url, "admin-listen": f"{self.ip}:7402"}
        self.net.ok("node", "init", *(f"--{flag}={value}" for flag, value in flags.items()), cwd=self.folder)
        text = self.config.read_text()
        if "\ndial_from" not in text:
            self.config.write_text(text.replace("[peers]\n", f'[peers]\ndial_from = "{self.ip}"\n'))

    def start(self):
        with open(self.folder / "node.log", "a") as log, self.sites.inside(self.site):
            command = [BIN, "node", "run", "--config", "node.toml"]
            self.child = subprocess.Popen(command, cwd=self.folder, env=self.net.env, stdout=log, stderr=log)
        self.net.children.append(self.child)
        wait(lambda: get(f"{self.url}/livez", 1)[0] == 200, 20) or give_up(f"{self.name}: {self.log()[-200:]}")


fieldnet.Node = Placed


def move(net, name, nodes):
    """Creates a namespace on these members."""
    ns = net.create(name)
    configs = ",".join(str(node.config) for node in net.nodes)
    flags = ("--to", ",".join(node.name for node in nodes), "--config", configs, "--timeout", "30s")
    wait(lambda: net.text("ns", "move", name, *flags)[0] == 0, 60) or give_up(f"{name} did not move")
    return ns


def apart(net, node, work):
    """Runs `work(client)` in a process beside `node`, with a client of that node. Returns a call that gets the result."""
    near, far = multiprocessing.Pipe()

    async def run():
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        client = await python_sdk().connect_async([node.url], net.id, key=own_key(net), stay=True)
        far.send(await work(client))
        os._exit(0)

    with node.sites.inside(node.site):
        multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(run()), daemon=True).start()
    far.close()
    return near.recv


def writer(ns, rate, size, zero, seconds, drain):
    """Writes on time from `zero` on, whatever became of earlier writes. Gives (when due, when saved or None) of each."""

    async def work(client):
        results = [[number / rate, None] for number in range(int(rate * seconds))]

        async def follow(write, result):
            with contextlib.suppress(python_sdk().WriteError):
                await write
                result[1] = now() - zero

        pending = set()
        for number, result in enumerate(results):
            if zero + result[0] > now() or number % 50 == 0:
                await asyncio.sleep(max(0.002, zero + result[0] - now()))
            pending.add(task := asyncio.create_task(follow(client.write(ns, os.urandom(size)), result)))
            task.add_done_callback(pending.discard)
        await asyncio.wait(pending, timeout=drain)
        return results

    return work


def reader(ns, zero, until):
    """Follows. Gives (when numbered, when read) of every tenth entry."""

    async def work(client):
        seen, wall = [], time.time() - now() + zero

        async def follow():
            async for entry in await client.read(ns, "next", follow=True):
                entry.seq % 10 or seen.append((entry.time - wall, now() - zero))

        done, _ = await asyncio.wait([asyncio.create_task(follow())], timeout=zero + until - now())
        done and print("a follow ended:", done)
        return seen

    return work


def sleep_until(moment):
    time.sleep(max(0, moment - now()))


def quantile(values, share):
    return sorted(values)[min(len(values) - 1, int(share * len(values)))] if values else float("inf")
