import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fromJson } from "@bufbuild/protobuf";
import { CertificateRequirementsSchema, parseCertificate, VerdictKind, verifyCertificate } from "@wuyan-lending/bcr";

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
