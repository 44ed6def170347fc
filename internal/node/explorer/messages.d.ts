// The messages of proto/bcr/v1 as a replica sends them in JSON, derived from the generated types.
import type { DescMessage, MessageJsonType, MessageShape } from "@bufbuild/protobuf";
import type * as api from "@wuyan-lending/bcr";

/** A replica sends default values too, so a field can be absent only if it is a message, optional or in a oneof. */
type WithDefaults<Json, Shape> = Json extends (infer Entry)[]
  ? WithDefaults<Entry, Shape extends (infer EntryShape)[] ? EntryShape : never>[]
  : Json extends object
    ? {
        [Key in keyof Required<Json>]: Key extends keyof Shape
          ? WithDefaults<NonNullable<Json[Key]>, NonNullable<Shape[Key]>> | Extract<Shape[Key], undefined>
          : Json[Key];
      }
    : Json;

export type Received<Schema extends DescMessage> = WithDefaults<MessageJsonType<Schema>, MessageShape<Schema>>;

/** Marks the message fields that a replica always sets. */
type WithFields<Message, Key extends keyof Message> = Message & { [Field in Key]: NonNullable<Message[Field]> };

export type Filter = Received<typeof api.FilterSchema>;
export type HeightRange = Received<typeof api.HeightRangeSchema>;
export type ChainEvent = WithFields<Received<typeof api.EventSchema>, "position">;
export type Verdict = Received<typeof api.VerdictSchema> & { event: ChainEvent | undefined };
export type CombinedVerdict = Omit<Received<typeof api.CombinedVerdictSchema>, "parts"> & {
  parts: (Received<typeof api.VerdictPartSchema> & { verdict: Verdict })[];
};
export type Series = WithFields<Received<typeof api.SeriesSchema>, "definition"> & { definition: { filter: Filter } };
export type SealedClaim = WithFields<Received<typeof api.SealedClaimSchema>, "checkpoint"> & {
  claim: WithFields<Received<typeof api.ClaimSchema>, "authorization" | "scope"> & { scope: { filter: Filter } };
};

type Methods = (typeof api.RegistryService)["method"];
export type MethodName = Capitalize<keyof Methods>;
export type RequestOf<Name extends MethodName> = MessageJsonType<Methods[Uncapitalize<Name>]["input"]>;
type Output<Name extends MethodName> = Received<Methods[Uncapitalize<Name>]["output"]>;

interface NarrowedFields {
  GetClaim: { claim: SealedClaim };
  GetVerdict: { verdict: Verdict };
  ListClaims: { claims: SealedClaim[] };
  ListMembers: { members: ChainEvent[] };
  ListSeries: { series: Series[] };
}

export type ResponseOf<Name extends MethodName> = Name extends keyof NarrowedFields
  ? Omit<Output<Name>, keyof NarrowedFields[Name]> & NarrowedFields[Name]
  : Output<Name>;
