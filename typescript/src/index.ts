export * from "./account.js";
export * from "./certificate.js";
export { Client, type ClientOptions } from "./client.js";
export * from "./combined.js";
export * from "./combined-certificate.js";
export type { RequiredChain } from "./combined-rule.js";
export * from "./covering.js";
export type { TypedData } from "./eip712.js";
export { RegistryError } from "./errors.js";
export * from "./events.js";
export type { FailoverOptions, RetryOptions } from "./failover.js";
export type { FollowOptions } from "./follow.js";
export * from "./generated/bcr/v1/certificate_pb.js";
export * from "./generated/bcr/v1/combined_pb.js";
export * from "./generated/bcr/v1/decisions_pb.js";
export * from "./generated/bcr/v1/errors_pb.js";
export * from "./generated/bcr/v1/registry_pb.js";
export * from "./generated/bcr/v1/series_pb.js";
export * from "./generated/bcr/v1/source_pb.js";
export * from "./generated/bcr/v1/summary_pb.js";
export * from "./generated/bcr/v1/types_pb.js";
export * from "./generated/bcr/v1/verdict_pb.js";
export * from "./genesis.js";
export type { Members } from "./members.js";
export type { ClaimPlan, ClaimTerms, CoverageMinimums, PreparedClaim, Source } from "./plan.js";
export {
  getBuiltinPolicy,
  getPolicyDate,
  hashFilter,
  listBuiltinPolicies,
  parsePolicy,
} from "./policy.js";
export * from "./summary.js";
