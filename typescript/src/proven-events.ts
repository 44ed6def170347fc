// Compares a claim's members with the events that the registry already holds.
import type { CallOptions } from "@connectrpc/connect";
import type { Client } from "./client.js";
import type { PlannedRange } from "./generated/bcr/v1/registry_pb.js";
import type { Position, Scope } from "./generated/bcr/v1/types_pb.js";
import type { Members } from "./members.js";

export type EventPosition = Pick<Position, "height" | "logIndex">;

/**
 * Returns the position of the first event in scope that the registry holds and members lacks. The list of planned saves a call if
 * it has all of scope.
 */
export async function findOmittedPosition(
  client: Client,
  { scope, members, planned }: { scope: Scope; members: Members; planned?: PlannedRange },
  options?: CallOptions,
): Promise<EventPosition | undefined> {
  const hasWholeScope = planned?.fromHeight === scope.fromHeight && planned.throughHeight === scope.throughHeight;
  const listed = hasWholeScope ? planned.requiredMembers : undefined;
  const { heights, logIndexes } = listed ?? (await client.registry.listRequiredMembers({ scope }, options));
  if (heights.length === 0) return undefined;
  const memberKeys = new Set(members.events.map(({ position }) => `${position?.height}/${position?.logIndex}`));
  const index = heights.findIndex((height, index) => !memberKeys.has(`${height}/${logIndexes[index]}`));
  return index < 0 ? undefined : { height: heights[index], logIndex: logIndexes[index] };
}

export function describeOmission({ height, logIndex }: EventPosition): string {
  return `omitted the event at height ${height}, log ${logIndex}, which the registry already holds`;
}
