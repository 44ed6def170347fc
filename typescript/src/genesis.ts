import { create } from "@bufbuild/protobuf";
import type { SignerChange } from "./certificate.js";
import { RegistryError } from "./errors.js";
import { type SignerSet, SignerSetSchema } from "./generated/bcr/v1/certificate_pb.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";

/** What a client trusts about a registry. It is valid as ClientOptions, and as a part of Requirements. */
export interface Genesis {
  registryId: string;
  chainId: bigint;
  signerSet: SignerSet;
  signerChanges?: SignerChange[];
  replicaUrls: string[];
  /** The attestor epoch that the last unfreeze started, or 0. */
  minAttestorEpoch?: bigint;
}

interface GenesisFile {
  registry_id?: string;
  source?: { chain_id?: string | number };
  signers?: Record<string, string>;
  signer_changes?: { sequence: number; signers: string[]; timestamp: number }[];
  replicas?: { client_url: string }[];
  unfreezes?: { attestors: { epoch: string | number } }[];
}

/** Parses the text of a genesis.json. */
export function parseGenesis(text: string): Genesis {
  const file = JSON.parse(text);
  if (file.chains) throw new RegistryError(Reason.INVALID_ARGUMENT, "the file has several chains: use parseChains");
  return convertGenesis(file);
}

/** One of the registries of a deployment. */
export interface Chain extends Genesis {
  name: string;
}

/** Parses the text of a chains.json. */
export function parseChains(text: string): Chain[] {
  const file: { chains?: { name: string; registry_urls?: string[]; genesis?: GenesisFile }[] } = JSON.parse(text);
  const chains = (file.chains ?? []).map(({ name, registry_urls: urls, genesis = {} }) => {
    const converted = convertGenesis(genesis);
    return { ...converted, name, replicaUrls: urls?.length ? urls : converted.replicaUrls };
  });
  const keys = chains.flatMap(({ name, chainId, registryId }) => [name, chainId, registryId.toLowerCase()]);
  if (chains.length === 0 || new Set(keys).size < keys.length) {
    throw new RegistryError(
      Reason.INVALID_ARGUMENT,
      "a chains.json must have chains with distinct names, chain ids and registry ids",
    );
  }
  return chains;
}

/** Returns the chain that has both the name and the registry that a lender pins. */
export function findChain(chains: readonly Chain[], pinned: { chain: string; registryId: string }): Chain {
  const found = chains.find(
    ({ name, registryId }) => name === pinned.chain && registryId.toLowerCase() === pinned.registryId.toLowerCase(),
  );
  if (found) return found;
  const message = `the chain ${pinned.chain} with the registry ${pinned.registryId} is required, but is not among the given chains`;
  throw new RegistryError(Reason.INVALID_ARGUMENT, message);
}

function convertGenesis(file: GenesisFile): Genesis {
  const { registry_id: registryId, source, signers = {}, signer_changes: changes = [], replicas, unfreezes = [] } = file;
  if (!registryId || !source || !replicas) {
    throw new RegistryError(Reason.INVALID_ARGUMENT, "a genesis file must have registry_id, source and replicas");
  }
  const addresses = Object.values(signers).map((signer) => signer.toLowerCase());
  const epochs = unfreezes.map((unfreeze) => BigInt(unfreeze.attestors.epoch));
  return {
    registryId,
    chainId: BigInt(source.chain_id ?? 0),
    signerSet: create(SignerSetSchema, { signers: addresses.sort() }),
    signerChanges: changes.map((change) => ({
      nextSet: create(SignerSetSchema, { sequence: BigInt(change.sequence), signers: change.signers }),
      timestamp: BigInt(change.timestamp),
    })),
    replicaUrls: replicas.map((replica) => replica.client_url),
    minAttestorEpoch: epochs.reduce((highest, epoch) => (epoch > highest ? epoch : highest), 0n),
  };
}
