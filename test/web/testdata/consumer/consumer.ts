import {
  Account,
  Client,
  createSource,
  getBuiltinPolicy,
  hashPolicy,
  parseGenesis,
  VerdictKind,
  verifyCertificate,
} from "@wuyan-lending/bcr";
import { privateKeyToAccount } from "viem/accounts";

export async function proveClean(genesisText: string, sourceUrl: string, key: `0x${string}`): Promise<string> {
  const genesis = parseGenesis(genesisText);
  const client = new Client(genesis);
  const policy = { ...getBuiltinPolicy("never-liquidated", genesis.chainId), minBond: 1000n };
  const account = new Account(client, privateKeyToAccount(key));
  const wallet = account.signer.address;
  await account.submitPlan(await account.planClaims(createSource([sourceUrl]), { policy }));
  while ((await client.getVerdict(wallet, policy)).kind === VerdictKind.PENDING) {
    await new Promise((resolve) => setTimeout(resolve, 100));
  }
  const { certificate } = await client.certifyVerdict(wallet, policy);
  const { kind } = await verifyCertificate(certificate, { ...genesis, policyHash: hashPolicy(policy), wallet });
  return VerdictKind[kind];
}

export function getBalanceOfNumber(client: Client) {
  // @ts-expect-error The archive must contain the types of the requests.
  return client.registry.getBalance({ account: 1 });
}
