// `keelway fate` says "not saved, and never will be" (exit 3) of a saved write that TypeScript signed as the owners (`key: [ann, ben]`),
// also with `--signer ann`, whom the entry names as its signer. --control signs with `key: ann`.
import { pathToFileURL } from "node:url";
import fs from "node:fs";
const kit = (process.env.PYTHONPATH ?? "").split(":").map((at) => `${at}/userlib.mjs`).find(fs.existsSync);
const { finish, network, sdk, sleep } = await import(pathToFileURL(kit));
const control = process.argv.includes("--control");

const { house, home, cli } = await network();
const [ann, ben] = await Promise.all(["ann", "ben"].map((name) => (cli(`key new ${name}`), sdk.homeKey(name, `${home}/home`))));
const ns = await house.create("vault", { key: ann });
const owners = { threshold: 2, keys: [ann.public, ben.public].sort() };
sdk.saved(await house.change(ns, { kind: "set_owners", owners }, { key: ann }));
const written = await house.write(ns, "pay 1,000", { key: control ? ann : [ann, ben], lifetimeMs: 3000 });
const seq = sdk.saved(written);
await sleep(4500);
const told = ["--key ann", "--key ben", "--key ann --signer ann", "--key ann --signer ben"].filter((flags) => !control || !flags.includes("ben")).map((flags) => {
  try {
    return `${flags}: ${JSON.parse(cli(`fate ${ns} --id ${written.id} ${flags}`)).outcome}`;
  } catch (error) {
    console.log(error.stdout.trim());
    return `${flags}: exit ${error.status}`;
  }
});
finish(told.some((text) => text.endsWith("exit 3")), `the write is saved at ${seq}, and fate says [${told.join("; ")}]`);
