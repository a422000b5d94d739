/** A TCP relay to one node, with the delay, speed and failures of a real link. */

import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import type { TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

/** A limited link passes on this much at a time. */
const PACKET_BYTES = 4096;

export class Wire {
  url = "";
  roundTripMs = 0;
  upBytesPerS = Infinity;
  downBytesPerS = Infinity;
  /** While it is down, connections are refused. While it is mute, they are accepted and carry nothing. */
  isDown = false;
  isMute = false;
  dials = 0;
  private readonly sockets = new Set<Socket>();

  static async to(t: TestContext, node: string, settings: Partial<Wire> = {}): Promise<Wire> {
    const wire = Object.assign(new Wire(), settings);
    const server = createServer({ noDelay: true }, (near) => wire.accept(near, Number(new URL(node).port)));
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => (server.close(), wire.cut()));
    wire.url = `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
    return wire;
  }

  /** Breaks the connections that are open. */
  cut(): void {
    for (const socket of this.sockets) socket.destroy();
  }

  private accept(near: Socket, port: number): void {
    if (this.isDown) return void near.destroy();
    this.dials++;
    const far = connect({ port, host: "127.0.0.1", noDelay: true });
    this.carry(near, far, () => this.upBytesPerS);
    this.carry(far, near, () => this.downBytesPerS);
  }

  private carry(from: Socket, to: Socket, bytesPerS: () => number): void {
    let [queue, freeAt] = [Promise.resolve(), 0];
    this.sockets.add(from);
    from.on("error", () => undefined).on("close", () => (this.sockets.delete(from), to.destroy()));
    from.on("data", (bytes) => {
      const step = bytesPerS() < Infinity ? PACKET_BYTES : bytes.length;
      for (let at = 0; at < bytes.length && !this.isMute; at += step) {
        const packet = bytes.subarray(at, at + step);
        freeAt = Math.max(freeAt, performance.now()) + (1000 * packet.length) / bytesPerS();
        const dueAt = freeAt + this.roundTripMs / 2;
        queue = queue.then(async () => {
          if (dueAt > performance.now() && !to.destroyed) await sleep(dueAt - performance.now());
          to.write(packet);
        });
      }
    });
  }
}
