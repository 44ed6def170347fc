// The state of the page, and the actions that change it.
import {
  Account,
  type ClaimPlan,
  ClaimStatus,
  Client,
  createSource,
  type GetBalanceResponse,
  type GetRegistryResponse,
  getPolicyDate,
  hashFilter,
  type Limits,
  listBuiltinPolicies,
  type Policy,
  Reason,
  RegistryError,
  type SealedClaim,
  type Source,
  StoredClaimError,
  type SubmitOptions,
  type Verdict,
  VerdictKind,
} from "@wuyan-lending/bcr";
import { del, get, keys, set } from "idb-keyval";
import { isAddress } from "viem";
import { ChainMonitor } from "./chains";
import type { Config } from "./config";
import { describeError, describeSeal, describeStoredClaim, noClaimNeededText, submissionTexts } from "./text";
import { getSigner } from "./wallet";

const pollIntervalMs = 1000;
const shownClaimCount = 5;
const shownOtherClaimCount = 2;
const maxOpenClaimCount = 20;
const maxHeightsPerRequest = 256;
const defaultMaxAgeMs = 86_400_000n;
const bondPattern = /^\d{1,19}$/;
const lookbackPattern = /^(\d{1,5}(\.\d+)?)?$/;
const defaultPolicyName = "never-liquidated";
/** The value of the windowMs field that requires only the policy's minimum. */
export const policyWindowValue = "policy";

export type Fields = Record<"policy" | "wallet" | "bond" | "windowMs" | "lookbackDays", string>;

/** What the registry holds about the selected wallet and policy. */
export interface Status {
  /** The policy with the bond and window of the form. */
  requirements: Policy;
  verdict: Verdict;
  balance: GetBalanceResponse;
  /** The account's open and most recent claims about the wallet, oldest first. */
  claims: SealedClaim[];
  /** The account's newest open claims about other wallets. */
  otherWalletClaims: SealedClaim[];
}

/** A plan, and what the borrower should know before signing it. */
export interface Review {
  plan: ClaimPlan;
  /** Whether active series cover every term of the policy. */
  hasSeries: boolean;
  status: Status;
  /** The newest open claims of other accounts about the wallet. */
  otherClaims: SealedClaim[];
  /** The timestamps of the blocks that hold the plan's events, by height. */
  timestamps: Map<bigint, bigint>;
}

function formatStatuses(claims: SealedClaim[]): string {
  return claims.map(({ sequence, status, hasLateEvidence }) => `${sequence}/${status}/${hasLateEvidence}`).join();
}

/** Reports whether a claim has changed, or the wallet has ceased to be CLEAN, between previous and current. */
function mayNeedNewClaim(previous?: Status, current?: Status): boolean {
  if (!previous || !current) return false;
  const hasLapsed = previous.verdict.kind === VerdictKind.CLEAN && current.verdict.kind !== VerdictKind.CLEAN;
  return hasLapsed || formatStatuses(previous.claims) !== formatStatuses(current.claims);
}

function waitForNextPoll(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, pollIntervalMs));
}

export class Session {
  readonly client: Client;
  #source?: Source;
  /** Set if the deployment has several chains. */
  readonly chains?: ChainMonitor;
  policies: Policy[] = [];
  limits?: Limits;
  account?: Account;
  fields: Fields = { policy: "", wallet: "", bond: "1000", windowMs: "", lookbackDays: "" };
  review?: Review;
  status?: Status;
  /** Describes the running action; empty if there is none. */
  activity = "";
  notice = "";
  actionError = "";
  statusError = "";
  /** Describes each claim that the latest action sealed, until a status lists it. */
  sealTexts: string[] = [];
  /** The account whose claim the running action submits, if any. */
  #submitter?: string;
  #registryId = "";
  #polling = new AbortController();

  constructor(
    readonly config: Config,
    readonly onChange: () => void,
  ) {
    this.client = new Client({ replicaUrls: config.replicaUrls, registryId: config.registryId, retryTimeoutMs: 5000 });
    this.chains = config.chains && new ChainMonitor(config.chains, config.policies, onChange);
  }

  /** The selected policy, with the lookback of the form if that has one. */
  get policy(): Policy {
    const selected = this.policies.find(({ name }) => name === this.fields.policy) ?? this.policies[0];
    const { lookbackDays } = this.fields;
    if (!lookbackDays || !lookbackPattern.test(lookbackDays)) return selected;
    return { ...selected, lookbackMs: BigInt(Math.ceil(Number(lookbackDays) * 86_400_000)) };
  }

  /** Reports whether the policy can require windowMs: a longer claim exceeds its max_age by the time that it is final. */
  #isWithinMaxAge(windowMs: bigint): boolean {
    return this.policy.target.case === "throughHeight" || windowMs < (this.policy.maxAgeMs || defaultMaxAgeMs);
  }

  /** The shortest window that the policy and the registry allow, and some longer ones. */
  get windowChoices(): bigint[] {
    const { minWindowMs = 0n, maxWindowMs = 0n } = this.limits ?? {};
    const shortestMs = minWindowMs > this.policy.minWindowMs ? minWindowMs : this.policy.minWindowMs;
    const commonChoices = [1, 10, 60, 120, 360, 720, 1440, 4320, 10_080].map((minutes) => BigInt(minutes) * 60_000n);
    const isAllowed = (windowMs: bigint) => shortestMs < windowMs && windowMs <= maxWindowMs && this.#isWithinMaxAge(windowMs);
    return [shortestMs, ...commonChoices.filter(isAllowed)];
  }

  /** Whether the policy accepts existing claims with a window that the registry does not allow for a new one. */
  get hasPolicyWindowChoice(): boolean {
    return this.policy.minWindowMs < this.windowChoices[0];
  }

  /** The selected window, or undefined if existing claims need only the policy's minimum. */
  get windowMs(): bigint | undefined {
    if (this.hasPolicyWindowChoice && this.fields.windowMs === policyWindowValue) return undefined;
    return this.windowChoices.find((windowMs) => String(windowMs) === this.fields.windowMs) ?? this.windowChoices[0];
  }

  /** Returns the policy of a lender who requires the bond and window of the form. */
  #buildRequirements(): Policy {
    const { policy, windowMs } = this;
    const bond = BigInt(this.fields.bond);
    return {
      ...policy,
      minBond: bond > policy.minBond ? bond : policy.minBond,
      minWindowMs: windowMs !== undefined && this.#isWithinMaxAge(windowMs) ? windowMs : policy.minWindowMs,
    };
  }

  /** Connects the wallet, restores the account's form, and resends the claims that were signed before a reload. */
  connectWallet(method: Parameters<typeof getSigner>[0]): Promise<void> {
    return this.#runAction("Connecting…", async () => {
      const signer = await getSigner(method);
      if (!signer && method === "getAddresses") return;
      if (!signer)
        throw new Error("This browser has no Ethereum wallet. Install one, or open this page in your wallet's browser.");
      const wasStored = await this.#hasStoredClaim(signer.address);
      if (wasStored) this.#submitter = signer.address;
      const state = await this.#retryWhileStored(signer.address, () => this.client.registry.getRegistry({}));
      this.#registryId = state.registryId.toLowerCase();
      this.#loadPolicies(state);
      const account = new Account(this.client, signer, { get, set, delete: del });
      this.account = account;
      this.updateFields({ wallet: signer.address, ...JSON.parse(localStorage.getItem(signer.address) ?? "{}") });
      await this.#sendExclusively("Checking for a claim that you signed earlier…", (options) =>
        this.#retryWhileStored(signer.address, () => this.#resendStoredClaims(account, options)),
      );
    });
  }

  /** A key is REGISTRY_ID/EPOCH/ACCOUNT/WALLET. Until a replica has answered, the keys of every registry match. */
  async #listStoreKeys(account: string): Promise<string[]> {
    return (await keys<string>()).filter((key) => key.startsWith(this.#registryId) && key.includes(`/${account.toLowerCase()}/`));
  }

  async #hasStoredClaim(account: string): Promise<boolean> {
    return (await this.#listStoreKeys(account)).length > 0;
  }

  /** Repeats call after a retryable failure, for as long as account has a signed claim in the store. */
  async #retryWhileStored<Result>(account: string, call: () => Promise<Result>): Promise<Result> {
    for (; ; await waitForNextPoll()) {
      try {
        return await call();
      } catch (error) {
        if (!(error instanceof RegistryError && error.retryable && (await this.#hasStoredClaim(account)))) throw error;
        this.#setActivity(submissionTexts.retrying);
      }
    }
  }

  /** Resends the account's stored claims about every wallet, and reports the outcome of each in the notice. */
  async #resendStoredClaims(account: Account, options: SubmitOptions): Promise<void> {
    for (const key of await this.#listStoreKeys(account.signer.address)) {
      const wallet = key.slice(key.lastIndexOf("/") + 1);
      const claim = await account.getStoredClaim(wallet, options);
      const seal = await account.resendStoredClaim(wallet, options);
      // Account does not read the key of an earlier epoch, whose claim the registry would refuse.
      await del(key);
      const outcome = claim && seal ? `${describeStoredClaim(claim, this.config.unit)} was submitted.` : submissionTexts.gone;
      this.notice = `${this.notice} ${outcome}`.trim();
      this.#restartPolling();
    }
  }

  #loadPolicies(state: GetRegistryResponse): void {
    const { source, limits } = state;
    const builtins = listBuiltinPolicies(source?.chainId ?? 0n, getPolicyDate(state));
    const candidates = [
      ...this.config.policies.filter(({ chainId }) => !this.chains || chainId === 0n || chainId === source?.chainId),
      ...builtins.filter(({ name }) => name === defaultPolicyName),
      ...builtins,
    ];
    if (candidates.length === 0) throw new Error(`Chain ${source?.chainId} has no built-in policy, and config.json lists none.`);
    this.policies = candidates.filter((policy, index) => candidates.findIndex(({ name }) => name === policy.name) === index);
    this.limits = limits;
  }

  updateFields(changes: Partial<Fields>): void {
    this.fields = { ...this.fields, ...changes };
    this.notice = this.actionError = "";
    if (Object.keys(changes).length > 0) this.#restartPolling();
    this.onChange();
  }

  /** Keeps the form for the account's next page, which may be about another chain. */
  storeFields(): void {
    if (this.account) localStorage.setItem(this.account.signer.address, JSON.stringify(this.fields));
  }

  reviewClaims(account: Account): Promise<void> {
    return this.#runAction("Reading the wallet's history…", async () => {
      const { wallet, bond } = this.fields;
      if (!isAddress(wallet))
        throw new Error("The wallet must be 0x and 40 hex digits, with a valid checksum if it has capitals.");
      if (!bondPattern.test(bond)) throw new Error("The bond must be a whole number, such as 1000.");
      if (!lookbackPattern.test(this.fields.lookbackDays)) throw new Error("The lookback must be a number of days, such as 731.");
      this.storeFields();
      // The plan has the window that the form displayed. If the current limits refuse it, the form then offers those.
      const request = { wallet, policy: this.policy, bond: BigInt(bond), windowMs: this.windowMs };
      const { limits, sourceUrls } = await this.client.registry.getRegistry({});
      this.limits = limits;
      if (!this.config.sourceUrls && sourceUrls.length === 0)
        throw new Error("Neither the registry nor config.json names a source.");
      this.#source ??= createSource(this.config.sourceUrls ?? sourceUrls, { retryTimeoutMs: 5000 });
      const plan = await account.planClaims(this.#source, request);
      const [hasSeries, status, timestamps] = await Promise.all([
        this.#checkSeriesCoverage(this.policy),
        this.#readStatus(this.#polling.signal),
        this.#fetchEventTimestamps(plan),
      ]);
      this.status = status;
      if (plan.claims.length > 0) this.#showReview(await this.#refreshReview(account, { plan, hasSeries, status, timestamps }));
      else this.notice = noClaimNeededText;
      scrollTo(0, 0);
    });
  }

  /** Returns review with the open claims of other accounts, or undefined if signing would submit no claim of its plan. */
  async #refreshReview(account: Account, review: Omit<Review, "otherClaims">): Promise<Review | undefined> {
    const query = { subject: review.plan.terms.wallet, status: ClaimStatus.OPEN, newestFirst: true };
    const { claims } = await this.client.registry.listClaims(query);
    const otherClaims = claims
      .filter(({ claim }) => claim?.authorization?.account.toLowerCase() !== account.signer.address.toLowerCase())
      .slice(0, shownOtherClaimCount);
    const plan = await account.refreshPlan(review.plan);
    return plan.claims.length > 0 ? { ...review, plan, otherClaims } : undefined;
  }

  #showReview(review: Review | undefined): void {
    this.review = review;
    if (review) return;
    this.notice = submissionTexts.claimedElsewhere;
    this.actionError = "";
  }

  async #fetchEventTimestamps({ claims }: ClaimPlan): Promise<Map<bigint, bigint>> {
    const remaining = [...new Set(claims.flatMap(({ members }) => members.events.map(({ position }) => position?.height ?? 0n)))];
    const timestamps = new Map<bigint, bigint>();
    while (remaining.length > 0) {
      const heights = remaining.splice(0, maxHeightsPerRequest);
      const response = await this.client.registry.getBlockTimes({ heights });
      for (const [index, height] of heights.entries()) timestamps.set(height, response.timestamps[index]);
    }
    return timestamps;
  }

  async #checkSeriesCoverage({ filter }: Policy): Promise<boolean> {
    if (!filter) return false;
    const { series } = await this.client.registry.listSeries({});
    const clauses = series.flatMap(({ retired, definition }) => (retired ? [] : (definition?.filter?.clauses ?? [])));
    // The hash is canonical, so it is unchanged exactly if filter adds no term.
    return hashFilter({ ...filter, clauses }) === hashFilter({ ...filter, clauses: [...clauses, ...filter.clauses] });
  }

  cancelPlan(): void {
    this.review = undefined;
    this.updateFields({});
  }

  submitPlan(account: Account, plan: ClaimPlan): Promise<void> {
    return this.#runAction("Submitting…", async () => {
      this.#submitter = account.signer.address;
      let wasSigned = false;
      const seals = await this.#sendExclusively("Sign in your wallet. The page then submits the claim.", (options) =>
        account.submitPlan(plan, {
          ...options,
          onStored: () => {
            wasSigned = true;
            this.#setActivity(submissionTexts.sending);
          },
        }),
      );
      if (seals.length === 0) this.notice = submissionTexts.claimedElsewhere;
      else if (!wasSigned) this.notice = submissionTexts.resent;
      this.review = undefined;
      this.#restartPolling();
      scrollTo(0, 0);
    });
  }

  /** Runs send under a lock that all tabs share. */
  #sendExclusively<Result>(activity: string, send: (options: SubmitOptions) => Promise<Result>): Promise<Result> {
    this.#setActivity("Waiting for another tab of this page to finish its claim…");
    return navigator.locks.request("bcr-claim", () => {
      this.#setActivity(activity);
      return send({
        onRetry: () => this.#setActivity(submissionTexts.retrying),
        onSealed: (seal, claim) => this.sealTexts.push(describeSeal(seal, claim, this.config.unit)),
      });
    });
  }

  async #runAction(activity: string, action: () => Promise<void>): Promise<void> {
    this.notice = this.actionError = "";
    this.sealTexts = [];
    this.#setActivity(activity);
    try {
      await action();
    } catch (error) {
      this.actionError = [...this.sealTexts, await this.#describeFailure(error)].join(" ");
    }
    this.#submitter = undefined;
    this.#setActivity("");
  }

  /** Describes the error of the running action, and what became of its signed claim. */
  async #describeFailure(error: unknown): Promise<string> {
    if (error instanceof StoredClaimError)
      return `${describeStoredClaim(error.claim, this.config.unit)} ${submissionTexts.blocking}`;
    if (!this.#submitter) return describeError(error);
    if (await this.#hasStoredClaim(this.#submitter)) return `${describeError(error)} ${submissionTexts.stored}`;
    const isUnknown = error instanceof RegistryError && error.reason === Reason.OUTCOME_UNKNOWN;
    const droppedText = this.sealTexts.length > 0 ? submissionTexts.remainderDropped : submissionTexts.dropped;
    return `${describeError(error)} ${isUnknown ? submissionTexts.discarded : droppedText}`;
  }

  #setActivity(activity: string): void {
    this.activity = activity;
    this.onChange();
  }

  #restartPolling(): void {
    this.#polling.abort();
    this.#polling = new AbortController();
    this.status = undefined;
    this.statusError = "";
    if (!isAddress(this.fields.wallet) || !bondPattern.test(this.fields.bond)) return;
    void this.#pollStatus(this.#polling.signal);
    void this.chains?.pollVerdict(this.fields.wallet, this.#buildRequirements(), this.#polling.signal);
  }

  async #pollStatus(signal: AbortSignal): Promise<void> {
    while (!signal.aborted) {
      const update = await this.#readStatusAndUpdateReview(signal).then(
        (status) => ({ status, statusError: "" }),
        (error) => ({ status: undefined, statusError: describeError(error) }),
      );
      if (signal.aborted) return;
      if (this.notice === noClaimNeededText && mayNeedNewClaim(this.status, update.status)) this.notice = "";
      if (update.status && !this.activity) this.sealTexts = [];
      Object.assign(this, update);
      this.onChange();
      await waitForNextPoll();
    }
  }

  async #readStatusAndUpdateReview(signal: AbortSignal): Promise<Status> {
    const { account, review } = this;
    const status = await this.#readStatus(signal);
    if (account && review && !this.activity) {
      const refreshed = await this.#refreshReview(account, { ...review, status });
      if (this.review === review && !this.activity) this.#showReview(refreshed);
    }
    return status;
  }

  /** The verdict and the balance are read between two equal lists of claims, so all three agree about those claims. */
  async #readStatus(signal: AbortSignal): Promise<Status> {
    const { wallet } = this.fields;
    const account = this.account?.signer.address;
    const requirements = this.#buildRequirements();
    const openQuery = { account, status: ClaimStatus.OPEN, newestFirst: true, pageSize: maxOpenClaimCount };
    const query = { subject: wallet, account, fromSequence: this.status?.claims[0]?.sequence };
    let previousClaims = await this.client.listClaims(query, { signal });
    for (;;) {
      const [verdict, balance, open] = await Promise.all([
        this.client.getVerdict(wallet, requirements, { signal }),
        this.client.registry.getBalance({ account }, { signal }),
        this.client.registry.listClaims(openQuery, { signal }),
      ]);
      const claims = await this.client.listClaims(query, { signal });
      const isShown = (claim: SealedClaim, index: number) =>
        claim.status === ClaimStatus.OPEN || index >= claims.length - shownClaimCount;
      const otherWalletClaims = open.claims.filter(({ claim }) => claim?.scope?.subject.toLowerCase() !== wallet.toLowerCase());
      if (formatStatuses(claims) === formatStatuses(previousClaims))
        return { requirements, verdict, balance, claims: claims.filter(isShown), otherWalletClaims };
      previousClaims = claims;
    }
  }
}
