// The server side of a loan application: the applicant proves control of a wallet with Sign-In with Ethereum (EIP-4361),
// and the lender gets that wallet's verdict with a verified certificate. test/web/loan.test.js runs it.
/** @import { Genesis, Policy } from "@wuyan-lending/bcr" */
/** @import { Hex, PublicClient } from "viem" */
import { Client, hashPolicy, VerdictKind, verifyCertificate, waitUntilCovered } from "@wuyan-lending/bcr";
import { parseSiweMessage, verifySiweMessage } from "viem/siwe";

const nonceLifetimeMs = 300_000;

export class Underwriter {
  #unusedNonces = new Set();

  /**
   * @param {object} config
   * @param {string} config.domain The host of the lender's site.
   * @param {Genesis} config.genesis
   * @param {Policy} config.policy
   * @param {PublicClient} config.chainClient A client of the policy's chain, which verifies the signature of a contract wallet.
   */
  constructor(config) {
    this.config = config;
    this.client = new Client(config.genesis);
  }

  /** Returns the nonce for one sign-in message. */
  issueNonce() {
    const nonce = crypto.randomUUID().replaceAll("-", "");
    this.#unusedNonces.add(nonce);
    AbortSignal.timeout(nonceLifetimeMs).addEventListener("abort", () => this.#unusedNonces.delete(nonce));
    return nonce;
  }

  /**
   * Returns the applicant's verdict and, only if that is CLEAN, the certificate to store with the loan. A CLEAN verdict
   * covers the time of this call, so it takes as long as the chain needs to finalize a block: 15 to 30 minutes.
   * @param {string} message
   * @param {Hex} signature
   */
  async assessApplicant(message, signature) {
    const applicationTime = new Date();
    const { domain, genesis, policy, chainClient } = this.config;
    const { address: wallet, nonce, chainId } = parseSiweMessage(message);
    if (!this.#unusedNonces.delete(nonce)) throw new Error("the nonce of the sign-in message is unknown, used or expired");
    if (
      !wallet ||
      chainId !== Number(genesis.chainId) ||
      !(await verifySiweMessage(chainClient, { message, signature, domain }))
    ) {
      throw new Error(`expected a sign-in to ${domain} on chain ${genesis.chainId}, signed by ${wallet}`);
    }
    const { verdict, certificate } = await waitUntilCovered(applicationTime, () => this.client.certifyVerdict(wallet, policy));
    if (verdict.kind !== VerdictKind.CLEAN) return { verdict };
    await verifyCertificate(certificate, { ...genesis, policyHash: hashPolicy(policy), wallet });
    return { verdict, certificate };
  }
}
