// The EIP-712 types of docs/formats.md and certificate.proto that a borrower or a lender needs.
import { type Hex, hashStruct, hashTypedData, parseAbiParameters, type TypedDataParameter } from "viem";

const authorization = "address account,bytes32 registryId,uint64 registryEpoch,bytes32 salt,uint64 expiryClockMs";
const scope = "bytes32 sourceId,uint64 fromHeight,uint64 throughHeight,bool hasSubject,address subject,bytes32 filterHash";
const statement =
  "bytes32 registryId,uint64 registryEpoch,uint64 attestorEpoch,uint64 chainId,bytes32 signerSet,bytes32 policyHash";

const policy =
  "bytes32 filterHash,uint64 firstHeight,uint64 minBond,uint64 minWindowMs," +
  "uint64 maxAgeMs,uint64 maxLagMs,uint64 maxHeadAgeMs,uint64 throughHeight";

const fieldsByType = {
  Claim: `${authorization},${scope},uint64 bond,uint64 windowMs,uint32 memberCount,bytes32 membersRoot`,
  Transfer: `${authorization},address recipient,uint64 amount`,
  Policy: policy,
  SignerSet: "uint64 sequence,address[] signers",
  Succession: "bytes32 registryId,bytes32 previousSet,bytes32 nextSet",
  Verdict: `${statement},address wallet,uint8 kind,uint64 finalHeight,uint64 sweptHeight,uint64 sweptTimestamp`,
  Summary: `${statement},address wallet,bool complete,uint64 fromHeight,uint64 throughHeight,uint64 timestamp,uint64[] tallies`,
  Book: `${statement},bytes32 root`,
};

type TypeName = keyof typeof fieldsByType;

export interface TypedData {
  domain: { name: string; version: string };
  types: Record<string, readonly TypedDataParameter[]>;
  primaryType: string;
  message: Record<string, unknown>;
}

/** values may have more fields than primaryType. */
export function buildTypedData(primaryType: TypeName, values: Record<string, unknown>): TypedData {
  const lookbackField = primaryType === "Policy" && values.lookbackMs ? ",uint64 lookbackMs" : "";
  const fields = parseAbiParameters(fieldsByType[primaryType] + lookbackField) as readonly TypedDataParameter[];
  const message = Object.fromEntries(fields.map(({ name }) => [name, values[name]]));
  return { domain: { name: "bcr", version: "1" }, types: { [primaryType]: fields }, primaryType, message };
}

export function computeDigest(primaryType: TypeName, values: Record<string, unknown>): Hex {
  return hashTypedData(buildTypedData(primaryType, values));
}

export function computeStructHash(primaryType: TypeName, values: Record<string, unknown>): Hex {
  const { types, message } = buildTypedData(primaryType, values);
  return hashStruct({ types, primaryType, data: message });
}
