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
  const file: GenesisFile = JSON.parse(text);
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
