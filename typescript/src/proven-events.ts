// Compares a claim's members with the events that the registry already holds.
import type { CallOptions } from "@connectrpc/connect";
import type { Client } from "./client.js";
import { requireField } from "./errors.js";
import type { GetRegistryResponse } from "./generated/bcr/v1/registry_pb.js";
import type { Position, Scope } from "./generated/bcr/v1/types_pb.js";
import type { Members } from "./members.js";

/** Returns the position of the first event in scope that the registry holds and members lacks. */
export async function findOmittedPosition(
  client: Client,
  state: GetRegistryResponse,
  { scope, members }: { scope: Scope; members: Members },
  options?: CallOptions,
): Promise<Position | undefined> {
  const memberKeys = new Set(members.events.map(({ position }) => formatPosition(position)));
  const policy = buildScopePolicy(state, scope);
  let pageToken: Uint8Array = new Uint8Array();
  do {
    const page = await client.registry.getHistory({ wallet: scope.subject, policy, pageToken }, options);
    const omitted = page.events.find(({ event }) => !memberKeys.has(formatPosition(event?.position)));
    if (omitted) return requireField(omitted.event?.position, "event.position");
    pageToken = page.nextPageToken;
  } while (pageToken.length > 0);
  return undefined;
}

/** Returns the policy that selects exactly the terms and heights of scope. */
export function buildScopePolicy(state: GetRegistryResponse, scope: Scope) {
  return {
    chainId: state.source?.chainId,
    filter: scope.filter,
    allowNonstandard: true,
    firstHeight: scope.fromHeight,
    target: { case: "throughHeight" as const, value: scope.throughHeight },
  };
}

function formatPosition(position: Position | undefined): string {
  return `${position?.height}/${position?.logIndex}`;
}
