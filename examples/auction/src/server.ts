/** Serves the page and signs up bidders. No bid passes through here: pages write to the network themselves. */

import { randomInt } from "node:crypto";
import { once } from "node:events";
import type { AddressInfo } from "node:net";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import express from "express";
import { rateLimit } from "express-rate-limit";
import { invite, type Key } from "keelway";
import * as z from "zod/mini";
import type { Venue } from "./rules.js";

const INVITATION_MS = 600_000;
const SIGN_UPS_A_MINUTE = 600;
const SignUp = z.object({ key: z.string().check(z.regex(/^[0-9a-f]{64}$/i)) });

const page = (file: string) => fileURLToPath(new URL(`../page/${file}`, import.meta.url));

/** `time` gives the network's time. */
export async function serve(venue: Venue, inviter: Key, time: () => number, port: number) {
  const script = await build({
    entryPoints: [page("page.ts")],
    bundle: true,
    minify: true,
    format: "esm",
    write: false,
  });
  const app = express();
  app.use((_, response, next) => {
    response.set("Content-Security-Policy", "default-src 'self'; connect-src 'self' ws: wss:; img-src data:");
    next();
  });
  app.get("/", (_, response) => response.sendFile("index.html", { root: page("") }));
  app.get("/style.css", (_, response) => response.sendFile("style.css", { root: page("") }));
  app.get("/page.js", (_, response) => response.type("js").send(script.outputFiles[0]!.text));
  app.get("/venue", (_, response) => {
    // Each page starts on another node.
    const first = randomInt(venue.urls.length);
    response.json({ ...venue, urls: [...venue.urls.slice(first), ...venue.urls.slice(0, first)] });
  });
  // A real auction house would check an account or a deposit here. Signing an invitation writes nothing.
  app.post(
    "/signup",
    rateLimit({ limit: SIGN_UPS_A_MINUTE }),
    express.json({ limit: "1kb" }),
    async (request, response) => {
      const asked = SignUp.safeParse(request.body);
      if (!asked.success)
        return response.status(400).json({ message: 'send {"key": PUBLIC_KEY}, as 64 hexadecimal digits' });
      response.json({
        invitation: await invite(inviter, venue.app, asked.data.key, {
          app: true,
          expires: time() + INVITATION_MS,
        }),
      });
    },
  );

  const server = app.listen(port, "127.0.0.1");
  await once(server, "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    close: () => server.close().closeAllConnections(),
  };
}
