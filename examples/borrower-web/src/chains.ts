import { type Chain, CombinedClient, type CombinedVerdict, type Policy } from "@wuyan-lending/bcr";
import { describeError } from "./text";

const pollIntervalMs = 2000;

/** Polls the combined verdict on the form's wallet. */
export class ChainMonitor {
  errorText = "";
  #latest?: { verdict?: CombinedVerdict; signal: AbortSignal };

  constructor(
    readonly chains: Chain[],
    readonly customPolicies: Policy[],
    readonly onChange: () => void,
  ) {}

  /** Undefined once the form has changed. */
  get verdict(): CombinedVerdict | undefined {
    return this.#latest?.signal.aborted ? undefined : this.#latest?.verdict;
  }

  /** Runs until signal aborts. Each chain gets its own policy with the name of selected, and at least the bond and window of selected. */
  async pollVerdict(wallet: string, selected: Policy, signal: AbortSignal): Promise<void> {
    const requirements = this.chains.map(({ name, registryId, chainId }) => ({
      chain: name,
      registryId,
      policy: this.#selectPolicy(selected, chainId),
    }));
    const client = new CombinedClient(this.chains, requirements);
    while (!signal.aborted) {
      const { verdict, errorText } = await client.getVerdict(wallet, { signal }).then(
        (verdict) => ({ verdict, errorText: "" }),
        (error) => ({ verdict: undefined, errorText: describeError(error) }),
      );
      if (signal.aborted) return;
      this.#latest = { verdict, signal };
      this.errorText = errorText;
      this.onChange();
      await new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
    }
  }

  /** A registry that has no built-in policy of that name refuses it, and its part is then UNKNOWN. */
  #selectPolicy(selected: Policy, chainId: bigint): Policy {
    if (selected.chainId === chainId) return selected;
    const { name, minBond, minWindowMs, lookbackMs } = selected;
    const custom = this.customPolicies.find(
      (policy) => policy.name === name && (policy.chainId === chainId || policy.chainId === 0n),
    );
    if (!custom) return { ...selected, builtin: name, filter: undefined, filterHash: "", chainId, firstHeight: 0n };
    return {
      ...custom,
      lookbackMs: lookbackMs || custom.lookbackMs,
      minBond: getLarger(custom.minBond, minBond),
      minWindowMs: getLarger(custom.minWindowMs, minWindowMs),
    };
  }
}

function getLarger(left: bigint, right: bigint): bigint {
  return left > right ? left : right;
}
