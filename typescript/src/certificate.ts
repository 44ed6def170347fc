// Verifies certificates offline, with the checks of the Go package certificate in the same order.
import { create, fromJsonString, toJsonString } from "@bufbuild/protobuf";
import {
  encodeAbiParameters,
  encodePacked,
  type Hex,
  keccak256,
  parseAbiParameters,
  recoverAddress,
  slice,
  zeroHash,
} from "viem";
import { computeDigest, computeStructHash } from "./eip712.js";
import { RegistryError } from "./errors.js";
import {
  type Certificate,
  CertificateSchema,
  type CertifiedVerdict,
  type SignerSet,
  type Succession,
} from "./generated/bcr/v1/certificate_pb.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { type Summary, SummarySchema } from "./generated/bcr/v1/summary_pb.js";
import { type Policy, VerdictKind } from "./generated/bcr/v1/verdict_pb.js";
import { defaultMaxAgeMs, defaultMaxHeadAgeMs, defaultMaxLagMs, getUnixTime, hashFilter } from "./policy.js";

const defaultMaxAgeSeconds = 3600n;
/** How far a verdict may be dated after the clock. */
const maxClockSkewSeconds = 60n;
/** Half of the order of secp256k1. */
const maxSignatureS = 0x7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0n;
const leafParameters = parseAbiParameters("address, uint8, uint64, uint64, uint64");

/** The operator's record that nextSet had replaced every earlier set by timestamp, in Unix seconds. */
export interface SignerChange {
  nextSet: SignerSet;
  timestamp: bigint;
}

/** What the consumer of a certificate trusts and accepts. Never take a value from the certificate itself. */
export interface Requirements {
  registryId: string;
  chainId: bigint;
  /** That of the genesis file, or a verified successor, which then excludes the earlier sets. */
  signerSet: SignerSet;
  /** From parseGenesis. A set that one of them replaced can certify no later block, and name no other successor. */
  signerChanges?: SignerChange[];
  /** The result of hashPolicy. */
  policyHash: string;
  wallet: string;
  /** Raise it after a restore. */
  minRegistryEpoch?: bigint;
  /** parseGenesis sets it from the unfreezes in the file. */
  minAttestorEpoch?: bigint;
  /** Bounds the time from the swept block to nowTimestamp. Default 1 hour. */
  maxAgeSeconds?: bigint;
  /** Unix seconds. Default: the local clock. */
  nowTimestamp?: bigint;
}

export type CertificateErrorCode =
  | "WrongChains"
  | "WrongRegistry"
  | "OldEpoch"
  | "WrongPolicy"
  | "UntrustedSignerSet"
  | "InvalidSignatures"
  | "WrongWallet"
  | "InvalidProof"
  | "NotClean"
  | "Expired"
  | "FromFuture";

export class CertificateError extends Error {
  override readonly name = "CertificateError";

  constructor(
    readonly code: CertificateErrorCode,
    message: string,
  ) {
    super(message);
  }
}

/** Parses the file that `bcr verdict --wallet --certificate` writes. It verifies nothing. */
export function parseCertificate(text: string): Certificate {
  return fromJsonString(CertificateSchema, text);
}

/** Returns the text of a file for parseCertificate or `bcr certificate verify`. */
export function formatCertificate(certificate: Certificate): string {
  return toJsonString(CertificateSchema, certificate, { useProtoFieldName: true, alwaysEmitImplicit: true });
}

/** Returns the hash by which a certificate names policy, with its defaults resolved and without its clock. */
export function hashPolicy(policy: Policy): Hex {
  const { target } = policy;
  if (target.case === "throughTimestamp" && !policy.maxAgeMs) {
    throw new RegistryError(
      Reason.INVALID_ARGUMENT,
      "a certificate cannot state throughTimestamp: set maxAgeMs or throughHeight",
    );
  }
  const hasFixedHeight = target.case === "throughHeight";
  const hasTail = !hasFixedHeight && !policy.maxLagOff;
  return computeStructHash("Policy", {
    ...policy,
    filterHash: hashFilter(policy.filter),
    maxAgeMs: hasFixedHeight ? 0n : policy.maxAgeMs || defaultMaxAgeMs,
    maxLagMs: hasTail ? policy.maxLagMs || defaultMaxLagMs : 0n,
    maxHeadAgeMs: hasTail ? policy.maxHeadAgeMs || defaultMaxHeadAgeMs : 0n,
    throughHeight: hasFixedHeight ? target.value : 0n,
  });
}

/** Resolves only if certificate proves that required.wallet is CLEAN. Otherwise it rejects. */
export async function verifyCertificate(certificate: Certificate, required: Requirements): Promise<CertifiedVerdict> {
  const { verdict, bookRoot, proof } = certificate;
  if (!verdict) throw new CertificateError("WrongWallet", "the certificate has no verdict");
  const statement = await verifyStatement(certificate, required);
  const isBook = bookRoot !== "" && bookRoot !== zeroHash;
  const digest = computeDigest(isBook ? "Book" : "Verdict", { ...verdict, ...statement.fields, root: bookRoot });
  await verifySignatures(statement.signerSet, digest, certificate.signatures);
  if (!isSameHex(verdict.wallet, required.wallet)) {
    throw new CertificateError("WrongWallet", `the certificate is about ${verdict.wallet}, expected ${required.wallet}`);
  }
  if (isBook ? !isSameHex(computeBookRoot(verdict, proof as Hex[]), bookRoot) : proof.length > 0) {
    throw new CertificateError("InvalidProof", `the proof does not lead to book_root "${bookRoot}"`);
  }
  checkAge(verdict.sweptTimestamp, required, verdict.kind === VerdictKind.CLEAN);
  if (verdict.kind !== VerdictKind.CLEAN) {
    const date = verdict.sweptTimestamp ? `as of timestamp ${verdict.sweptTimestamp}` : "without a date";
    throw new CertificateError("NotClean", `the certified verdict is ${VerdictKind[verdict.kind]} ${date}, expected CLEAN`);
  }
  return verdict;
}

/** Resolves to the summary that certificate proves about required.wallet, which need not be complete. Pass it to checkBounds. */
export async function verifySummary(certificate: Certificate, required: Requirements): Promise<Summary> {
  if (!certificate.summary || certificate.verdict || !isSameHex(certificate.summary.wallet, required.wallet)) {
    throw new CertificateError("WrongWallet", `the certificate is not a summary of ${required.wallet}`);
  }
  const { wallet, complete, fromHeight, throughHeight, timestamp, tallies } = certificate.summary;
  const signed = { wallet, complete, fromHeight, throughHeight, timestamp };
  const words = tallies.flatMap((tally) => [
    tally.kind,
    tally.count,
    tally.firstTimestamp,
    tally.lastTimestamp,
    tally.uncountedCount,
  ]);
  const statement = await verifyStatement(certificate, required);
  const digest = computeDigest("Summary", { ...signed, ...statement.fields, tallies: words });
  await verifySignatures(statement.signerSet, digest, certificate.signatures);
  checkAge(timestamp, required, true);
  return create(SummarySchema, { ...signed, tallies, chainId: certificate.chainId });
}

function checkAge(timestamp: bigint, required: Requirements, canExpire: boolean): void {
  const ageSeconds = (required.nowTimestamp || getUnixTime()) - timestamp;
  if (-ageSeconds > maxClockSkewSeconds) {
    throw new CertificateError("FromFuture", `the certificate is dated ${-ageSeconds} s after the clock`);
  }
  const maxAgeSeconds = required.maxAgeSeconds || defaultMaxAgeSeconds;
  if (canExpire && ageSeconds > maxAgeSeconds) {
    throw new CertificateError("Expired", `the swept block is ${ageSeconds} s old; maxAgeSeconds is ${maxAgeSeconds}`);
  }
}

/** Checks the fields that all signed types share. Returns them, and the set that must have signed them. */
async function verifyStatement(certificate: Certificate, required: Requirements) {
  const { registryId, registryEpoch, attestorEpoch, chainId, policy } = certificate;
  const { minRegistryEpoch = 0n, minAttestorEpoch = 0n } = required;
  if (!isSameHex(registryId, required.registryId) || chainId !== required.chainId) {
    const expected = `${required.registryId} on chain ${required.chainId}`;
    throw new CertificateError(
      "WrongRegistry",
      `the certificate names registry ${registryId} on chain ${chainId}, expected ${expected}`,
    );
  }
  if (registryEpoch < minRegistryEpoch || attestorEpoch < minAttestorEpoch) {
    const actual = `registry epoch ${registryEpoch} and attestor epoch ${attestorEpoch}`;
    throw new CertificateError(
      "OldEpoch",
      `the certificate has ${actual}, expected at least ${minRegistryEpoch} and ${minAttestorEpoch}`,
    );
  }
  const policyHash = policy && computeStructHash("Policy", policy);
  if (!policyHash || !isSameHex(policyHash, required.policyHash)) {
    throw new CertificateError("WrongPolicy", `the certificate has policy hash ${policyHash}, expected ${required.policyHash}`);
  }
  const knownSet = findKnownSet(certificate, required);
  const signerSet = await applySuccessions({ ...required, signerSet: knownSet }, certificate.successions);
  const signerSetHash = computeStructHash("SignerSet", signerSet);
  if (!certificate.signerSet || computeStructHash("SignerSet", certificate.signerSet) !== signerSetHash) {
    throw new CertificateError(
      "UntrustedSignerSet",
      `the certificate does not name the trusted signer set ${signerSet.sequence}`,
    );
  }
  return { signerSet, fields: { registryId, registryEpoch, attestorEpoch, chainId, signerSet: signerSetHash, policyHash } };
}

/** Returns the last set in required that does not follow the certificate's. It throws if that was retired before its block. */
function findKnownSet(certificate: Certificate, { signerSet, signerChanges = [] }: Requirements): SignerSet {
  const sequence = certificate.signerSet?.sequence ?? 0n;
  // The time of a verdict that is not CLEAN is from a replica's clock, which may be ahead.
  const skewSeconds = certificate.verdict?.kind === VerdictKind.CLEAN ? 0n : maxClockSkewSeconds;
  const { verdict, summary } = certificate;
  const sweptTimestamp = verdict ? verdict.sweptTimestamp - skewSeconds : (summary?.timestamp ?? 0n);
  let known = signerSet;
  for (const { nextSet, timestamp } of signerChanges) {
    if (nextSet.sequence > sequence && sweptTimestamp > timestamp) {
      throw new CertificateError(
        "UntrustedSignerSet",
        `signer set ${sequence} was retired by timestamp ${timestamp}, but certifies a block of timestamp ${sweptTimestamp}`,
      );
    }
    if (nextSet.sequence <= sequence && nextSet.sequence > known.sequence) known = nextSet;
  }
  return known;
}

/** Verifies the successions that follow the trusted set, and returns the last set. */
async function applySuccessions({ registryId, signerSet }: Requirements, successions: Succession[]): Promise<SignerSet> {
  let current = signerSet;
  for (const { nextSet, signatures } of successions) {
    if (!nextSet || nextSet.sequence <= signerSet.sequence) continue;
    const { sequence, signers } = nextSet;
    if (sequence !== current.sequence + 1n) {
      throw new CertificateError("UntrustedSignerSet", `signer set ${sequence} cannot succeed set ${current.sequence}`);
    }
    if (signers.length === 0 || signers.some((signer, index) => BigInt(signer) <= BigInt(signers[index - 1] ?? 0))) {
      throw new CertificateError("UntrustedSignerSet", `signer set ${sequence} is empty or not strictly ascending`);
    }
    const hashes = { previousSet: computeStructHash("SignerSet", current), nextSet: computeStructHash("SignerSet", nextSet) };
    await verifySignatures(current, computeDigest("Succession", { registryId, ...hashes }), signatures);
    current = nextSet;
  }
  return current;
}

/** Checks that a majority of the set, and nobody else, signed digest, in ascending order. */
async function verifySignatures({ sequence, signers }: SignerSet, digest: Hex, signatures: string[]): Promise<void> {
  if (2 * signatures.length <= signers.length) {
    throw new CertificateError(
      "InvalidSignatures",
      `${signatures.length} signatures are no majority of ${signers.length} signers`,
    );
  }
  let previousIndex = -1;
  for (const [signatureIndex, signature] of signatures.entries()) {
    const address = await recoverSigner(digest, signature as Hex);
    const signerIndex = signers.findIndex((signer) => address && isSameHex(signer, address));
    if (signerIndex <= previousIndex) {
      const cause = `is not by a member of set ${sequence} over this content, or is repeated or out of order`;
      throw new CertificateError("InvalidSignatures", `signature ${signatureIndex} ${cause}`);
    }
    previousIndex = signerIndex;
  }
}

/** Returns undefined unless signature is r, a low s, and v 27 or 28. */
async function recoverSigner(hash: Hex, signature: Hex): Promise<string | undefined> {
  const isCanonical = /^0x[0-9a-f]{128}1[bc]$/i.test(signature) && BigInt(slice(signature, 32, 64)) <= maxSignatureS;
  return isCanonical ? recoverAddress({ hash, signature }).catch(() => undefined) : undefined;
}

function computeBookRoot({ wallet, kind, finalHeight, sweptHeight, sweptTimestamp }: CertifiedVerdict, proof: Hex[]): Hex {
  let node = keccak256(
    keccak256(encodeAbiParameters(leafParameters, [wallet as Hex, kind, finalHeight, sweptHeight, sweptTimestamp])),
  );
  for (const sibling of proof) {
    node = keccak256(encodePacked(["bytes32", "bytes32"], BigInt(node) < BigInt(sibling) ? [node, sibling] : [sibling, node]));
  }
  return node;
}

function isSameHex(left: string, right: string): boolean {
  return left.toLowerCase() === right.toLowerCase();
}
