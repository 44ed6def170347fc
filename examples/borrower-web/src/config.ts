import { type Chain, type Policy, parseChains, parsePolicy } from "@wuyan-lending/bcr";

/** The content of config.json. It has either replicaUrls or chainsUrl. */
interface ConfigFile {
  replicaUrls?: string[];
  /** The default is the sources that the registry publishes. */
  sourceUrls?: string[];
  /** The registry_id of the genesis file. */
  registryId?: string;
  /** The URL of a deployment's chains.json, which replaces the fields above. */
  chainsUrl?: string;
  /** The name of the unit in which the registry keeps balances. The default is "units". */
  unit?: string;
  /** Outputs of `bcr policy show --json`. Each replaces the built-in policy of the same name on its chain. */
  policies?: Parameters<typeof parsePolicy>[0][];
}

/** The registry on which the page makes claims. */
export interface Config extends Pick<ConfigFile, "sourceUrls" | "registryId" | "unit"> {
  replicaUrls: string[];
  policies: Policy[];
  /** With chainsUrl, all chains, and the name of the one that the page's parameter chain selects. */
  chains?: Chain[];
  chainName?: string;
}

export async function loadConfig(): Promise<Config> {
  const file: ConfigFile = await (await fetch("config.json", { cache: "no-cache" })).json();
  const policies = (file.policies ?? []).map(parsePolicy);
  if (!file.chainsUrl) return { ...file, replicaUrls: file.replicaUrls ?? [], policies };
  if (file.replicaUrls || file.sourceUrls || file.registryId)
    throw new Error("chainsUrl excludes replicaUrls, sourceUrls and registryId");
  const chains = parseChains(await (await fetch(file.chainsUrl, { cache: "no-cache" })).text());
  const chainName = new URLSearchParams(location.search).get("chain") ?? chains[0].name;
  const selected = chains.find(({ name }) => name === chainName);
  if (!selected) throw new Error(`there is no chain “${chainName.slice(0, 40)}”`);
  return { replicaUrls: selected.replicaUrls, registryId: selected.registryId, unit: file.unit, policies, chains, chainName };
}
