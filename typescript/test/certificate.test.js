import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromJson } from "@bufbuild/protobuf";
import {
  CertificateRequirementsSchema,
  parseCertificate,
  parseGenesis,
  VerdictKind,
  verifyCertificate,
} from "@wuyan-lending/bcr";

const vectors = JSON.parse(readFileSync(new URL("../../certificate/testdata/vectors.json", import.meta.url)));

for (const { name, error, requirements, certificate } of vectors) {
  test(`the vector "${name}" gives ${error || "CLEAN"}`, async () => {
    const { wallet, now_timestamp: nowTimestamp, ...fields } = requirements;
    const required = { ...fromJson(CertificateRequirementsSchema, fields), wallet, nowTimestamp: BigInt(nowTimestamp) };
    const verification = verifyCertificate(parseCertificate(JSON.stringify(certificate)), required);
    if (error) await assert.rejects(verification, { code: error });
    else assert.equal((await verification).kind, VerdictKind.CLEAN);
  });
}

test("a genesis file with an unfreeze refuses the certificates of earlier attestor epochs", async () => {
  const { requirements, certificate } = vectors.find((vector) => vector.name === "valid wallet");
  const verifyAfterUnfreeze = (epoch) => {
    const file = {
      registry_id: requirements.registry_id,
      source: { chain_id: requirements.chain_id },
      signers: { ...requirements.signer_set.signers },
      replicas: [],
      unfreezes: [{ attestors: { epoch } }, { attestors: { epoch: "2" } }],
    };
    return verifyCertificate(parseCertificate(JSON.stringify(certificate)), {
      ...parseGenesis(JSON.stringify(file)),
      policyHash: requirements.policy_hash,
      wallet: requirements.wallet,
      nowTimestamp: BigInt(requirements.now_timestamp),
    });
  };
  await verifyAfterUnfreeze("3");
  await assert.rejects(verifyAfterUnfreeze("4"), { code: "OldEpoch" });
});

test("a genesis file with a signer change refuses the retired set's later blocks and other successors", async () => {
  const verifyAfterChange = (name, delaySeconds) => {
    const { requirements, certificate } = vectors.find((vector) => vector.name === name);
    const { signers } = requirements.signer_set;
    const timestamp = Number(certificate.verdict.swept_timestamp) + delaySeconds;
    const file = {
      registry_id: requirements.registry_id,
      source: { chain_id: requirements.chain_id },
      signers: { ...signers },
      replicas: [],
      signer_changes: [{ sequence: 1, signers: signers.slice(1), timestamp }],
    };
    return verifyCertificate(parseCertificate(JSON.stringify(certificate)), {
      ...parseGenesis(JSON.stringify(file)),
      policyHash: requirements.policy_hash,
      wallet: requirements.wallet,
      nowTimestamp: BigInt(requirements.now_timestamp),
    });
  };
  await verifyAfterChange("valid wallet", 0);
  await assert.rejects(verifyAfterChange("valid wallet", -1), { code: "UntrustedSignerSet" });
  await assert.rejects(verifyAfterChange("valid after signer changes", 0), { code: "InvalidSignatures" });
});
