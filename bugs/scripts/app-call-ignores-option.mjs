// A call on an app must not ignore an option that it does not know.
// A grant is given `roles` in place of `role`, and a creation `public`. With --control they go to the client's own calls.
const { finish, network, sdk } = await import(`${process.env.KITS ?? "../kits"}/userlib.mjs`);

const { house } = await network();
await house.create("house");
const [app, key] = [house.app("house"), (await sdk.Key.generate()).public];
const isControl = process.argv.includes("--control");
const calls = {
  grant: () => (isControl ? house.grant("house", key, { roles: ["reader"] }) : app.grant(key, { roles: ["reader"] })),
  create: () => (isControl ? house : app).create("lot", { public: true }),
};
const ignored = [];
for (const [name, call] of Object.entries(calls)) {
  try {
    await call();
    ignored.push(name);
  } catch (error) {
    if (!(error instanceof TypeError)) throw error;
  }
}
finish(ignored.length > 0, `these calls ignored an option: ${ignored.join(", ") || "none"}`);
