// An ordered writer with names, whose writes end `unknown` in an outage.
import { network, phoneLink, sdk } from "./userlib.mjs";

export async function shop() {
  const net = await network();
  const [link, options] = [await phoneLink(net.urls[0]), { network: net.id, key: await sdk.Key.generate(), discover: false }];
  const client = await sdk.connect({ ...options, urls: [link.url] });
  const other = await sdk.connect({ ...options, urls: net.urls });
  await client.create("orders");
  return {
    client,
    other,
    save: async (id, text = id) => sdk.saved(await other.write("orders", text, { id })),
    /** The outcomes of one writer's writes while the link is down. Each has its name as its text. */
    async offline(ids) {
      link.cut();
      const writer = client.writer("orders", { timeoutMs: 1000, lifetimeMs: 120_000 });
      const told = await Promise.all(ids.map((id) => writer.write(id, { id })));
      link.down = false;
      return told;
    },
    async log() {
      const texts = [];
      for await (const entry of await other.read("orders")) if (entry.kind === "data") texts.push(entry.text);
      return texts;
    },
  };
}

export const said = (written) => `${written.outcome} ${written.seq ?? written.reason}`;
