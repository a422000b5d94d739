"""The example's page must not say that a bid has won which a recovery lost.

Ann bids twice from the page. A recovery loses both, and Bob's bid takes her second's number and wins. She reloads.
With --control the backup holds her bids. It needs Chromium, and `./install` in examples/auction.
"""

from closingkit import *

HOUSE = """const [example, executablePath] = %s;
    const { conduct, hammer, openLot } = await import(`${example}/src/auctioneer.ts`);
    const { serve } = await import(`${example}/src/server.ts`);
    const { chromium } = await import(`${example}/node_modules/playwright-core/index.mjs`);
    const step = (said) => (console.log(JSON.stringify(said)), new Promise((go) => process.stdin.once("data", go)));
    const inviter = await keelway.Key.generate();
    const lot = { title: "", description: "", opening: 100, step: 10, closesAt: client.time() + 3600000 };
    const room = await openLot(client, "lot", lot, inviter.public);
    const { url } = await serve({ urls: options.urls, network: options.network, ...room }, inviter, () => client.time(), 0);
    const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
    async function bid(name, ...amounts) {
      const page = await (await browser.newContext()).newPage();
      await page.goto(url);
      await page.getByLabel("Your name").fill(name);
      for (const amount of amounts) {
        await page.getByLabel("Your bid").fill(String(amount));
        await page.getByRole("button").click();
        await page.locator("#mine li", { hasText: `$${amount}` }).getByText("Saved as number").waitFor();
      }
      return page;
    }
    await step(room);
    const ann = await bid("Ann", 400, 500);
    await step("bid");
    const result = conduct(client, room);
    await bid("Bob", 600);
    await hammer(client, room);
    const { leads } = await result;
    await ann.reload();
    await ann.getByText("Sold for").waitFor();
    await sleep(5000);
    console.log(JSON.stringify({ winner: leads[0].name, mine: await ann.locator("#mine").innerText() }));
    await browser.close();
    process.exit();"""
TSX = EXAMPLE / "node_modules/tsx/dist/loader.mjs"
chromium = os.environ.get("CHROMIUM") or shutil.which("chromium") or setup_failed("install Chromium")
TSX.exists() or setup_failed("run `./install` in examples/auction")

with Network(*THREE) as net:
    body = HOUSE % json.dumps([str(EXAMPLE), chromium])
    house = node_program(net, [node.url for node in net.nodes], body, flags=("--import", str(TSX)))
    spaces = json.loads(house.stdout.readline() or setup_failed("the lot did not open")).values()
    backup = take_backup(net, "early", *spaces)
    print(file=house.stdin, flush=True)
    house.stdout.readline() or setup_failed("Ann could not bid")
    recover_from(net, take_backup(net, "late", *spaces) if CONTROL else backup, *spaces)
    seen = json.loads(house.communicate("\n", timeout=120)[0] or setup_failed("the lot was not sold"))
finish("won" in seen["mine"] and seen["winner"] != "Ann", f"{seen['winner']} won, and Ann's page says {seen['mine']!r}")
