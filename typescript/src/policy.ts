import { create, fromJson, type JsonValue } from "@bufbuild/protobuf";
import { concat, getAddress, type Hex, hexToBytes, isHash, numberToHex, sha256 } from "viem";
import { RegistryError } from "./errors.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import type { GetRegistryResponse } from "./generated/bcr/v1/registry_pb.js";
import { type Clause, type Filter, FilterSchema } from "./generated/bcr/v1/types_pb.js";
import { type Policy, PolicySchema } from "./generated/bcr/v1/verdict_pb.js";
import { catalog } from "./generated/catalog.js";

export const defaultMaxAgeMs = 86_400_000n;
export const defaultMaxLagMs = 10_000n;
export const defaultMaxHeadAgeMs = 3_600_000n;

/** In the order of their bits in a slot mask, from bit 1. */
const slotNames = ["topic1", "topic2", "topic3", "data0", "data1", "data2", "data3", "data4", "data5", "data6", "data7"];

/** Parses the output of `bcr policy show --json`. */
export function parsePolicy(json: JsonValue): Policy {
  return fromJson(PolicySchema, json);
}

function listVersions(chainId: bigint): Policy[] {
  return catalog.policies.map(parsePolicy).filter((policy) => policy.chainId === BigInt(chainId));
}

/**
 * Returns the newest version of each built-in policy that is not after policyDate, or its first. Each has its filter, so
 * its meaning does not depend on the release of a replica or source.
 */
export function listBuiltinPolicies(chainId: bigint, policyDate = catalog.newestDate): Policy[] {
  if (policyDate > catalog.newestDate) {
    const message = `the policy date is ${policyDate}, but this package has only the policies through ${catalog.newestDate}: upgrade it`;
    throw new RegistryError(Reason.FAILED_PRECONDITION, message);
  }
  const selected = new Map<string, Policy>();
  for (const version of listVersions(chainId)) {
    if (!selected.has(version.name) || version.date <= policyDate) selected.set(version.name, version);
  }
  return [...selected.values()];
}

/** reference is NAME@DATE, or a bare name for its version in listBuiltinPolicies. */
export function getBuiltinPolicy(reference: string, chainId: bigint, policyDate?: string): Policy {
  const [referenceName, referenceDate] = reference.split(/@(.*)/s);
  const hasDate = referenceDate !== undefined;
  const policies = hasDate ? listVersions(chainId) : listBuiltinPolicies(chainId, policyDate);
  const references = policies.map(({ name, date }) => (hasDate ? `${name}@${date}` : name));
  // The date of any release names the version that was then the newest.
  const isRelease = !hasDate || catalog.releaseDates.includes(referenceDate);
  const versions = policies.filter(({ name, date }) => name === referenceName && (!hasDate || date <= referenceDate));
  if (isRelease && versions.length > 0) return versions[versions.length - 1];
  const choices = references.join(", ") || "it has none";
  throw new RegistryError(Reason.INVALID_ARGUMENT, `"${reference}" is not a built-in policy of chain ${chainId} (${choices})`);
}

/** Returns the date that selects a registry's versions. */
export function getPolicyDate({ policyDate }: GetRegistryResponse): string {
  return policyDate || catalog.newestDate;
}

/** Returns policy with the local clock, unless it has a nowTimestamp. */
export function applyLocalClock(policy: Policy): Policy {
  return { ...policy, nowTimestamp: policy.nowTimestamp || getUnixTime() };
}

/** Returns a policy with the same verdicts that is quicker to send: its filter is encoded, and it has no description. */
export function compactPolicy(policy: Policy): Policy {
  if (policy.filter?.clauses.length && policy.filter.encoded?.length) {
    throw new RegistryError(Reason.INVALID_ARGUMENT, "filter sets both clauses and encoded");
  }
  const filter = policy.filter && create(FilterSchema, { encoded: encodeFilter(policy.filter) });
  return { ...policy, filter, description: "", exclusions: [] };
}

export function getUnixTime(): bigint {
  return BigInt(Math.floor(Date.now() / 1000));
}

export function hashFilter(filter: Filter | undefined): Hex {
  return sha256(encodeFilter(filter));
}

/** Returns the canonical encoding of docs/formats.md. It refuses the clauses that a replica would, since the encoding hides their errors. */
export function encodeFilter(filter: Filter | undefined): Uint8Array {
  if (!filter) throw new RegistryError(Reason.INVALID_ARGUMENT, "filter is not set: use getBuiltinPolicy or parsePolicy");
  if (filter.clauses.length === 0) return filter.encoded;
  // Keys are lowercase hex of a fixed length, so their string order is their byte order.
  const slotMasks = new Map<string, number>();
  for (const clause of filter.clauses) {
    for (const key of listGroupKeys(clause)) slotMasks.set(key, (slotMasks.get(key) ?? 0) | getSlotMask(clause));
  }
  const contractsByPrefix = new Map<Hex, Hex[]>();
  for (const [key, slotMask] of slotMasks) {
    const [topic0, contract] = key.split(" ") as Hex[];
    const prefix = concat([topic0, numberToHex(slotMask, { size: 2 })]);
    contractsByPrefix.set(prefix, [...(contractsByPrefix.get(prefix) ?? []), contract]);
  }
  const clauses = [...contractsByPrefix].map(([prefix, contracts]) =>
    concat([prefix, numberToHex(contracts.length, { size: 2 }), ...contracts.sort()]),
  );
  return hexToBytes(concat(clauses.sort()));
}

function listGroupKeys({ topic0s, contracts }: Clause): string[] {
  if (contracts.length === 0 || topic0s.length === 0) {
    throw new RegistryError(Reason.INVALID_SCOPE, "filter has a clause without contracts or without topic0s");
  }
  const addresses = contracts.map(parseContract);
  return topic0s.flatMap((topic0) => {
    if (!isHash(topic0)) throw new RegistryError(Reason.INVALID_SCOPE, `topic0 "${topic0}" is not 0x and 64 hex digits`);
    return addresses.map((address) => `${topic0} ${address}`.toLowerCase());
  });
}

function parseContract(contract: string): Hex {
  const address = getAddress(contract);
  if (/[a-f]/.test(contract) && /[A-F]/.test(contract) && address !== contract) {
    throw new RegistryError(Reason.INVALID_ARGUMENT, `filter.contracts: address ${contract} has an invalid EIP-55 checksum`);
  }
  return address;
}

function getSlotMask({ slots }: Clause): number {
  let slotMask = 0;
  for (const slot of slots) {
    if (!slotNames.includes(slot)) throw new RegistryError(Reason.INVALID_SCOPE, `filter has the unknown slot "${slot}"`);
    slotMask |= 2 << slotNames.indexOf(slot);
  }
  return slotMask || 1;
}
