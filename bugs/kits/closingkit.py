"""Additions to restorekit.py: asking each client about a close, a relay that acts between two reads, and a lossy recovery."""

from restorekit import *

THREE = (3, ("--no-tickets", "--members", "3"))
CLIENTS = ("command line", "Python", "TypeScript")


def python_program(net, urls, body):
    """Runs Python in which `client` is connected with the profile's key."""
    python_sdk()
    source = f"""import asyncio, json, sys, time
sys.path.insert(0, {os.environ.get("KEELWAY_PY", "")!r})
import keelway
urls, network, key = {urls!r}, {net.id!r}, keelway.Key.load({str(net.home / "home/keys/me.key")!r})
client = keelway.connect(urls, network, key=key, timeout=60)
{body}"""
    child = subprocess.Popen([sys.executable, "-uc", source], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    net.children.append(child)
    return child


def ask_closing(net, who, ns, url=None):
    """Starts a process that asks once whether `ns` has closed."""
    url = url or net.nodes[0].url
    if who == "Python":
        return python_program(net, [url], f"print(json.dumps(dict(closed=client.closing({ns!r}).closed)))")
    if who == "TypeScript":
        body = f"""for await (const state of client.closing("{ns}")) {{ console.log(JSON.stringify(state)); break; }}
            client.close();"""
        return node_program(net, [url], body, "timeoutMs: 60000")
    return net.spawn(
        "ns", "closing", ns, "--json", "--node", url, "--timeout", "60s", stdout=subprocess.PIPE, text=True
    )


def last_answer(child, seconds=70):
    """The last line of JSON that a process prints before it ends, or {} if there is none."""
    lines = child.communicate(timeout=seconds)[0].split("\n")[:-1]
    return json.loads(lines[-1]) if lines else {}


def bid(net, ns, text="bid", *flags):
    code, lines, why = net.run("write", ns, text, *flags)
    return lines[0] if lines else setup_failed(f"`write` exits {code}: {why}")


def log_time(net, ns):
    """The committee's time in seconds. The namespace must be public."""
    code, body = get(f"{running(net)[0].url}/v1/ns/{ns}/head")
    return json.loads(body)["time"] / 1000 if code == 200 else 0


def when(seconds):
    return time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime(seconds))


def before_first_entry(node, ns, action):
    """A relay that runs `action` before it passes on the first request for entries of `ns`."""

    def asks_for_entries(message):
        for rest in message.split(bytes.fromhex(ns))[1:]:
            query = rest[106 if rest[:1] == b"\1" else 1 :]  # It follows the token, if there is one.
            if query[:1] == b"\0" and any(query[9:13]):
                return True
        return False

    return before(node, asks_for_entries, action)


def before(node, is_it, action):
    """The URL of a relay to `node` that changes no byte. It runs `action` before it passes on the first message that `is_it`."""
    listener, once = socket.create_server(("127.0.0.1", 0)), threading.Lock()

    def down(far, near):
        while data := far.recv(65536):
            near.sendall(data)

    def up(near, far):
        stream = near.makefile("rb")
        while line := stream.readline():
            far.sendall(line)
            if line == b"\r\n":
                break
        while len(head := stream.read(2)) == 2:
            more, mask = stream.read({126: 2, 127: 8}.get(head[1] & 127, 0)), stream.read(4)
            body = stream.read(int.from_bytes(more, "big") if more else head[1] & 127)
            if is_it(bytes(b ^ mask[at % 4] for at, b in enumerate(body))) and once.acquire(False):
                action()
            far.sendall(head + more + mask + body)

    def quietly(work, *ends):
        try:
            work(*ends)
        except OSError:
            pass

    def serve():
        while True:
            near, far = listener.accept()[0], socket.socket()
            far.connect_ex(("127.0.0.1", node.client))
            background(quietly, up, near, far)
            background(quietly, down, far, near)

    background(serve)
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def take_backup(net, name, *spaces):
    """A backup that holds all that the namespaces `spaces` have now."""
    file, sizes = net.home / f"{name}.kwb", {ns: net.ok("ns", "policy", ns)[0]["last_seq"] for ns in spaces}

    def holds(ns):
        net.text("export", ns, "--backup", file, "--out", "held.export", "--replace")
        return [e["seq"] for e in net.run("read", "--export", "held.export", "--from", "last")[1]] == [sizes[ns]]

    def is_whole():
        net.ok("node", "backup", file, "--config", net.nodes[0].config, "--replace")
        return all(holds(ns) for ns in spaces)

    wait(is_whole, 30) or setup_failed("the backup lacks entries")
    return file


def recover_from(net, backup, *resumed, flags=()):
    """Loses every disk, and recovers from one backup as docs/recovery.md says. The owner then resumes `resumed`."""
    cut_power(net.nodes)
    power_on(net.nodes, on_new_disks=net.nodes)
    make = ("recover", "plan", backup, "--out", "plan", "--replace", "--timeout", "4s", *flags)
    wait(lambda: net.text(*make)[0] == 0, 20) or net.ok(*make)
    for step in [("sign", "plan", "--key", "steward"), ("recover", "apply", "plan")]:
        net.ok(*step, "--timeout", "30s")
    for ns in resumed:
        net.ok("ns", "resume", ns, "--timeout", "30s")


SDK = Path(os.environ.get("KEELWAY_TS", "sdk/typescript")).resolve()
EXAMPLE = Path(os.environ.get("KEELWAY_AUCTION", SDK.parent.parent / "examples/auction"))
ZOD = """const any = () => ({ check: any, parse: (value) => value });
    export { any as object, any as string, any as int, any as trim, any as minLength, any as maxLength, any as positive, any as maximum, any as refine };"""
LOAD = """const [fs, [sdk, example, out, zod]] = [await import("node:fs"), %s];
    const { default: ts } = await import(`${sdk}/node_modules/typescript/lib/typescript.js`);
    for (const file of fs.readdirSync(`${example}/src`)) {
      const text = ts.transpile(fs.readFileSync(`${example}/src/${file}`, "utf8"), { module: "esnext", target: "es2022" });
      const linked = text.replace('"keelway"', JSON.stringify(`${sdk}/dist/src/index.js`)).replace('"zod/mini"', JSON.stringify(zod));
      fs.writeFileSync(`${out}/${file.replace(/ts$/, "js")}`, linked);
    }
    const house = await import(`${out}/auctioneer.js`);"""
OPEN = """const lot = { title: "", description: "", opening: 100, step: 10, closesAt: client.time() + 3600000 };
    console.log(JSON.stringify(await house.openLot(client, "lot", lot, (await keelway.Key.generate()).public)));
    process.exit();"""
CONDUCT = "await house.conduct(client, %s).catch((error) => console.log(String(error))); process.exit();"


def in_example(net, body):
    """Runs JavaScript in which `house` is the auction example's auctioneer.ts, from beside KEELWAY_TS or from KEELWAY_AUCTION.
    If the example's packages are not installed, a stand-in for `zod` lets every bid pass."""
    out = Path(tempfile.mkdtemp(dir=net.home))
    (out / "package.json").write_text('{"type": "module"}')
    (out / "zod.js").write_text(ZOD)
    zod = next(file for file in (EXAMPLE / "node_modules/zod/mini/index.js", out / "zod.js") if file.exists())
    paths = json.dumps(list(map(str, (SDK, EXAMPLE, out, zod))))
    return node_program(net, [node.url for node in net.nodes], LOAD % paths + body)
