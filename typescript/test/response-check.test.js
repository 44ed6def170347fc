import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { CertificateService, getBuiltinPolicy, Reason, RegistryService } from "@wuyan-lending/bcr";
import { createCheckedClient } from "./checked-client.js";
import { installSimulatedTime } from "./simulated-time.js";

beforeEach(installSimulatedTime);

const wallets = [`0x${"A".repeat(40)}`, `0x${"b".repeat(40)}`];
const verdicts = wallets.map((wallet) => ({ wallet: wallet.toLowerCase() }));

/** Returns a client of two replicas whose nth attempt gets the nth of bodies. */
function createScriptedClient(...bodies) {
  const fetch = async (url) =>
    new Response(url.endsWith("/readyz") ? "" : bodies.shift(), { headers: { "Content-Type": "application/proto" } });
  return createCheckedClient({ replicaUrls: ["http://a.invalid", "http://b.invalid"], fetch, retryTimeoutMs: 0 });
}

/** Returns the proper prefixes of body that end at a field boundary, from the empty one on. */
function listPrefixes(body) {
  const prefixes = [];
  for (const reader = new BinaryReader(body); reader.pos < body.length; reader.skip(reader.tag()[1])) {
    prefixes.push(body.slice(0, reader.pos));
  }
  return prefixes;
}

// minFieldCount is the number of fields in the shortest body that is detectably truncated.
for (const [name, request, fields, minFieldCount] of [
  ["batchGetVerdicts", { wallets }, { commitIndex: 9n, verdicts }, 0],
  ["certifyBook", { wallets }, { verdicts, certificate: {} }, 0],
  ["certifyVerdict", {}, { verdict: verdicts[0], certificate: {} }, 0],
  ["mergeBooks", {}, { certificate: {} }, 0],
  ["getBlockTimes", { heights: [1n] }, { timestamps: [5n] }, 0],
  ["getVerdict", {}, { commitIndex: 9n, verdict: verdicts[0] }, 0],
  ["getClaim", {}, { commitIndex: 9n, claim: {} }, 0],
  ["getHistory", {}, { events: [{}, {}], eventCount: 1n, uncountedEventCount: 1n }, 1],
  ["planClaims", {}, { ranges: [{}, {}], context: {} }, 0],
  ["listRequiredMembers", {}, { heights: [1n, 2n], logIndexes: [0, 0], eventCount: 2 }, 0],
  ["listMembers", {}, { members: [{}, {}], memberCount: 2 }, 1],
  ["listVerdictClaims", {}, { claimIds: ["0x01", "0x02"], claimCount: 2n }, 1],
]) {
  test(`${name} fails over after a truncated response`, async () => {
    const { output } = RegistryService.method[name] ?? CertificateService.method[name];
    const expected = create(output, fields);
    const body = toBinary(output, expected);
    for (const prefix of listPrefixes(body).slice(minFieldCount)) {
      const { registry, certificates } = createScriptedClient(prefix, body);
      assert.deepEqual(await (registry[name] ?? certificates[name])(request), expected);
    }
  });
}

test("getVerdicts rejects if no replica has each wallet's verdict at its index", async () => {
  const { output } = RegistryService.method.batchGetVerdicts;
  const bodies = [[verdicts[0]], [verdicts[1], verdicts[0]]].map((list) => toBinary(output, create(output, { verdicts: list })));
  await assert.rejects(createScriptedClient(...bodies).getVerdicts(wallets, getBuiltinPolicy("never-liquidated", 1n)), {
    reason: Reason.UNAVAILABLE,
    retryable: true,
    message: /verdicts\[0\] of the response has the wallet/,
  });
});
