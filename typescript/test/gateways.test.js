import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, Reason } from "../dist/index.js";

/** Returns a client for which only workingHost answers, and the list of the hosts that get its claims and reads. */
function createGatewayClient(workingHost) {
  const hosts = [];
  const fetch = async (url, { headers }) => {
    const { host, pathname } = new URL(url);
    if (/SubmitClaim|GetSupply/.test(pathname)) hosts.push(host);
    if (host !== workingHost) throw new TypeError("fetch failed");
    const contentType = new Headers(headers).get("content-type") ?? "";
    return new Response(contentType.includes("json") ? "{}" : new Uint8Array(), { headers: { "content-type": contentType } });
  };
  const options = { replicaUrls: ["http://replica.invalid"], gatewayUrls: ["http://gateway.invalid"], retryTimeoutMs: 0, fetch };
  return { registry: new Client(options).registry, hosts };
}

test("only claims go to a gateway", async () => {
  const { registry, hosts } = createGatewayClient("gateway.invalid");
  await registry.submitClaim({});
  await assert.rejects(registry.getSupply({}));
  assert.deepEqual(hosts, ["gateway.invalid", "replica.invalid"]);
});

test("claims go to the replicas once every gateway has failed", async () => {
  const { registry, hosts } = createGatewayClient("replica.invalid");
  await registry.submitClaim({});
  await registry.submitClaim({});
  assert.deepEqual(hosts, ["gateway.invalid", "replica.invalid", "replica.invalid"]);
  await assert.rejects(createGatewayClient("").registry.submitClaim({}), { reason: Reason.OUTCOME_UNKNOWN });
});
