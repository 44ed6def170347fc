import { create } from "@bufbuild/protobuf";
import { RegistryError } from "./errors.js";
import { type SignerSet, SignerSetSchema } from "./generated/bcr/v1/certificate_pb.js";
import { Reason } from "./generated/bcr/v1/errors_pb.js";

/** What a client trusts about a registry. It is valid as ClientOptions, and as a part of Requirements. */
export interface Genesis {
  registryId: string;
  chainId: bigint;
  signerSet: SignerSet;
  replicaUrls: string[];
}

interface GenesisFile {
  registry_id?: string;
  source?: { chain_id?: string | number };
  signers?: Record<string, string>;
  replicas?: { client_url: string }[];
}

/** Parses the text of a genesis.json. */
export function parseGenesis(text: string): Genesis {
  const { registry_id: registryId, source, signers = {}, replicas }: GenesisFile = JSON.parse(text);
  if (!registryId || !source || !replicas) {
    throw new RegistryError(Reason.INVALID_ARGUMENT, "a genesis file must have registry_id, source and replicas");
  }
  const addresses = Object.values(signers).map((signer) => signer.toLowerCase());
  return {
    registryId,
    chainId: BigInt(source.chain_id ?? 0),
    signerSet: create(SignerSetSchema, { signers: addresses.sort() }),
    replicaUrls: replicas.map((replica) => replica.client_url),
  };
}
