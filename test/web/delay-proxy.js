// A worker that relays connections to workerData.port, and delays each response by workerData.roundTripMs. It posts its own port.
import { connect, createServer } from "node:net";
import { parentPort, workerData } from "node:worker_threads";

const server = createServer({ noDelay: true }, (downstream) => {
  const upstream = connect({ port: workerData.port, host: "127.0.0.1", noDelay: true });
  upstream.on("data", (chunk) => setTimeout(() => downstream.write(chunk), workerData.roundTripMs));
  upstream.on("error", () => downstream.destroy());
  downstream.on("error", () => upstream.destroy()).pipe(upstream);
});
server.listen(0, "127.0.0.1", () => parentPort.postMessage(server.address().port));
