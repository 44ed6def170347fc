import { createClient, type Client as ServiceClient } from "@connectrpc/connect";
import { getWriteOutcome, ProxyRefusal, RegistryError } from "./errors.js";
import { type FailoverOptions, FailoverTransport } from "./failover.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";
import { RegistryService } from "./generated/bcr/v1/registry_pb.js";

type SubmitClaim = ServiceClient<typeof RegistryService>["submitClaim"];

/** How long claims go straight to the replicas after every gateway has failed. */
const bypassMs = 5000;

/** Returns a submitClaim that tries each gateway once, and then the replicas. */
export function routeThroughGateways(
  urls: readonly string[],
  options: FailoverOptions,
  submitToReplicas: SubmitClaim,
): SubmitClaim {
  const gateways = createClient(RegistryService, new FailoverTransport("gateway", urls, { ...options, retryTimeoutMs: 0 }));
  let bypassDeadline = 0;
  return async (request, callOptions) => {
    const startTime = performance.now();
    if (startTime < bypassDeadline) return submitToReplicas(request, callOptions);
    try {
      return await gateways.submitClaim(request, callOptions);
    } catch (failure) {
      if (!(failure instanceof RegistryError)) throw failure;
      if (!failure.retryable && !((failure.cause ?? failure) instanceof ProxyRefusal)) throw failure;
      if (failure.reason !== Reason.OVERLOADED && failure.reason !== Reason.HEADERS_MISSING) {
        bypassDeadline = performance.now() + bypassMs;
      }
      const timeoutMs = callOptions?.timeoutMs ? Math.max(1, startTime + callOptions.timeoutMs - performance.now()) : 0;
      return submitToReplicas(request, { ...callOptions, timeoutMs }).catch((error: unknown) => {
        throw failure.reason === Reason.OUTCOME_UNKNOWN && error instanceof RegistryError ? getWriteOutcome(error) : error;
      });
    }
  };
}
