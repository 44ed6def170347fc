// Verifies the certificate of several chains offline, as the Go type certificate.Combined does.
import { create, fromJsonString, toJsonString } from "@bufbuild/protobuf";
import { CertificateError, hashPolicy, type Requirements, verifyCertificate, verifySummary } from "./certificate.js";
import type { RequiredChain } from "./combined-rule.js";
import { type CertifiedVerdict, type CombinedCertificate, CombinedCertificateSchema } from "./generated/bcr/v1/certificate_pb.js";
import { type CombinedSummary, SummaryPartSchema } from "./generated/bcr/v1/summary_pb.js";
import { type Chain, findChain } from "./genesis.js";
import { combineSummaryParts } from "./summary.js";

/** What the consumer of a combined certificate trusts and accepts. Never take a value from the certificate itself. */
export interface CombinedRequirements extends Pick<Requirements, "wallet" | "maxAgeSeconds" | "nowTimestamp"> {
  /** The result of parseChains. Set minRegistryEpoch on a chain after its restore. */
  chains: readonly (Chain & Pick<Requirements, "minRegistryEpoch">)[];
  requirements: readonly RequiredChain[];
}

/** Parses the file that `bcr verdict --wallet --certificate` writes for several chains. It verifies nothing. */
export function parseCombinedCertificate(text: string): CombinedCertificate {
  return fromJsonString(CombinedCertificateSchema, text);
}

/** Returns the text of a file for parseCombinedCertificate or `bcr certificate verify`. */
export function formatCombinedCertificate(certificate: CombinedCertificate): string {
  return toJsonString(CombinedCertificateSchema, certificate, { useProtoFieldName: true, alwaysEmitImplicit: true });
}

/**
 * Resolves only if certificate has exactly one part for each requirement, and each proves that the wallet is CLEAN. The verdicts are in
 * the order of the requirements. It rejects with NotClean only if every part is authentic.
 */
export async function verifyCombinedCertificate(
  certificate: CombinedCertificate | undefined,
  combined: CombinedRequirements,
): Promise<CertifiedVerdict[]> {
  const verdicts: CertifiedVerdict[] = [];
  let notClean: CertificateError | undefined;
  for (const { part, chain, required } of matchParts(certificate, combined)) {
    try {
      verdicts.push(await verifyCertificate(part, required));
    } catch (error) {
      if (!(error instanceof CertificateError)) throw error;
      const named = new CertificateError(error.code, `chain ${chain}: ${error.message}`);
      if (error.code !== "NotClean") throw named;
      notClean ??= named;
    }
  }
  if (notClean) throw notClean;
  return verdicts;
}

/** verifySummary for exactly each requirement. The parts of the result are in that order. */
export async function verifyCombinedSummary(
  certificate: CombinedCertificate | undefined,
  combined: CombinedRequirements,
): Promise<CombinedSummary> {
  const parts = matchParts(certificate, combined).map(async ({ part, chain, required }) =>
    create(SummaryPartSchema, { chain, registryId: required.registryId, summary: await verifySummary(part, required) }),
  );
  return combineSummaryParts(await Promise.all(parts));
}

/** Returns the part of each requirement, with what it must meet. It verifies only that there are exactly those. */
function matchParts(
  certificate: CombinedCertificate | undefined,
  { chains, requirements, wallet, maxAgeSeconds, nowTimestamp }: CombinedRequirements,
) {
  const unmatchedParts = [...(certificate?.parts ?? [])];
  const matches = requirements.map((required) => {
    const trusted = findChain(chains, required);
    const index = unmatchedParts.findIndex(({ registryId }) => registryId.toLowerCase() === trusted.registryId.toLowerCase());
    if (index < 0) throw new CertificateError("WrongChains", `the certificate has no part for the chain ${required.chain}`);
    return { part: unmatchedParts.splice(index, 1)[0], trusted, policyHash: hashPolicy(required.policy) };
  });
  if (matches.length === 0 || new Set(matches.map(({ trusted }) => trusted)).size < matches.length) {
    throw new CertificateError("WrongChains", "requirements must have at least one chain, and repeat none");
  }
  if (unmatchedParts.length > 0) {
    throw new CertificateError("WrongChains", `the part for chain ${unmatchedParts[0].chainId} is repeated or not required`);
  }
  return matches.map(({ part, trusted, policyHash }) => ({
    part,
    chain: trusted.name,
    required: { ...trusted, policyHash, wallet, maxAgeSeconds, nowTimestamp },
  }));
}
