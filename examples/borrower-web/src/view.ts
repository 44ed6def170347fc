import {
  type Account,
  ClaimStatus,
  hashFilter,
  type SealedClaim,
  type Verdict,
  VerdictKind,
  VerdictReason,
} from "@wuyan-lending/bcr";
import { html, nothing } from "lit-html";
import { guard } from "lit-html/directives/guard.js";
import { policyWindowValue, type Review, type Session, type Status } from "./session";
import {
  describeEvent,
  formatAmount,
  formatDate,
  formatDuration,
  formatNumber,
  formatRange,
  missingSeriesWarning,
  summarizeClaim,
  summarizeVerdict,
} from "./text";

export function renderPage(session: Session) {
  const message = session.activity || session.notice;
  const error = session.actionError || session.statusError;
  return html`
    <main>${renderChains(session)}${renderContent(session)}</main>
    <footer>
      <p role="status" ?hidden=${!message}>${message}</p>
      <p role="alert" class="failure" ?hidden=${!error}>${error}</p>
    </footer>`;
}

function renderContent(session: Session) {
  const { account, review } = session;
  if (!account) return renderIntroduction(session);
  return review ? renderReview(session, account, review) : [renderStatus(session), renderForm(session, account)];
}

/** Shows what a lender of all chains sees. Each link opens this page for a claim on that chain. */
function renderChains(session: Session) {
  const { chains, config, account, review } = session;
  if (!chains) return nothing;
  if (review) return html`<p>This claim is about the chain <b>${config.chainName}</b>.</p>`;
  const { verdict, errorText } = chains;
  const renderKind = (kind?: VerdictKind) =>
    kind === undefined
      ? "…"
      : html`<span class=${kind === VerdictKind.CLEAN ? "success" : "warning"}>${VerdictKind[kind].replace("_", " ")}</span>`;
  const items = chains.chains.map(({ name }, index) => {
    const part = verdict?.parts[index].verdict;
    const label =
      name === config.chainName
        ? html`<b>${name}</b> (this page)`
        : html`<a href="?chain=${encodeURIComponent(name)}" @click=${() => session.storeFields()}>${name}</a>`;
    const suffix = part?.reason === VerdictReason.CHAIN_UNAVAILABLE ? ", its registry gave no verdict" : "";
    return html`<li>${label}${account ? html`: ${renderKind(part?.kind)}${suffix}` : nothing}</li>`;
  });
  return html`
    <section aria-label="All chains">
      <h2>${account ? html`All chains: ${renderKind(verdict?.kind)}` : "Chains"}</h2>
      <ul>${items}</ul>
      <small>${errorText || "A lender needs CLEAN on every chain. Each has its own claims and balance."}</small>
    </section>`;
}

function renderIntroduction(session: Session) {
  return html`
    <section>
      <p>Lenders ask whether your wallet was ever liquidated. You answer with a <b>claim</b>: the list of all such events, which is usually empty.</p>
      <p>You back the claim with a <b>bond</b>. It comes back after the challenge window, unless someone proves that the list omits an event.</p>
      <button class="primary" ?disabled=${!!session.activity} @click=${() => session.connectWallet("requestAddresses")}>Connect wallet</button>
    </section>`;
}

function renderStatus(session: Session) {
  const placeholder = html`
    <h2>${session.statusError ? "No verdict is available" : "Verdict: …"}</h2>
    ${session.sealTexts.map((text) => html`<p>${text}</p>`)}`;
  return html`<section aria-label="Status">${session.status ? renderVerdict(session, session.status) : placeholder}</section>`;
}

function renderVerdict(session: Session, { requirements, verdict, claims, otherWalletClaims, balance }: Status) {
  const { name, minBond, minWindowMs, lookbackMs } = requirements;
  const hasOpenClaim = claims.some(({ status }) => status === ClaimStatus.OPEN);
  const { title, detail, className } = summarizeVerdict(verdict, name, hasOpenClaim);
  const { unit } = session.config;
  return html`
    <h2 aria-live="polite">Verdict${session.chains ? ` on ${session.config.chainName}` : ""}: <span class=${className}>${title}</span></h2>
    <p>${detail}</p>
    <small>${name}, bond ≥ ${formatAmount(minBond, unit)}, ${minWindowMs > 0n ? `window ≥ ${formatDuration(minWindowMs)}` : "any window"}${lookbackMs ? `, last ${formatDuration(lookbackMs)}` : ""}, wallet ${verdict.wallet}</small>
    ${[...claims.toReversed(), ...otherWalletClaims].map((claim) => renderClaim(session, claim, verdict))}
    <article>Your balance: ${formatAmount(balance.available, unit)} available, ${formatAmount(balance.escrowed, unit)} locked.</article>`;
}

function renderClaim({ client, policies, config }: Session, sealed: SealedClaim, verdict: Verdict) {
  const { title, detail, className } = summarizeClaim(sealed, verdict.frozen, config.unit);
  const scope = sealed.claim?.scope;
  const filterHash = hashFilter(scope?.filter);
  const policyName = policies.find((policy) => policy.filterHash === filterHash)?.name ?? "Another policy";
  return html`
    <article>
      <h3>Claim ${sealed.sequence}: <span class=${className}>${title}</span></h3>
      <p>${detail}</p>
      ${scope?.subject === verdict.wallet ? nothing : html`<p>${scope?.subject ? `About another wallet: ${scope.subject}` : "About every wallet"}</p>`}
      <small>
        ${policyName}, blocks ${formatRange(scope)}.
        <a href="${client.currentUrl}/#/claim/${sealed.claimId}" target="_blank">Details</a>
      </small>
    </article>`;
}

function renderForm(session: Session, account: Account) {
  const { fields, policy, windowMs } = session;
  const handleInput = ({ target }: { target: HTMLInputElement }) => session.updateFields({ [target.name]: target.value.trim() });
  const handleSubmit = (event: SubmitEvent) => {
    event.preventDefault();
    void session.reviewClaims(account);
  };
  return html`
    <section aria-label="New claim">
      <h2>New claim</h2>
      <form @input=${handleInput} @submit=${handleSubmit}>
        <fieldset ?disabled=${!!session.activity}>
          <label>Wallet <input name="wallet" .value=${fields.wallet} autocomplete="off" spellcheck="false"></label>
          <label>Policy
            <select name="policy">${session.policies.map(({ name }) => renderOption(name, name, name === policy.name))}</select>
          </label>
          <details>
            <summary>What this policy covers</summary>
            <p>${policy.description}</p>
            ${policy.exclusions.map((exclusion) => html`<p><small>Not covered: ${exclusion}.</small></p>`)}
          </details>
          <div class="row">
            <label>Bond <input name="bond" .value=${fields.bond} inputmode="numeric" autocomplete="off"></label>
            <label>Challenge window
              <select name="windowMs">
                ${session.windowChoices.map((choice) => renderOption(String(choice), formatDuration(choice), choice === windowMs))}
                ${session.hasPolicyWindowChoice ? renderOption(policyWindowValue, "Policy's minimum", windowMs === undefined) : ""}
              </select>
            </label>
          </div>
          <label>Lookback in days (optional)
            <input name="lookbackDays" .value=${fields.lookbackDays} inputmode="decimal" autocomplete="off">
          </label>
          <small>Ask your lender which policy, bond, window and lookback it requires.</small>
          <button class="primary">Review</button>
        </fieldset>
      </form>
    </section>`;
}

function renderOption(value: string, label: string, isSelected: boolean) {
  return html`<option value=${value} .selected=${isSelected}>${label}</option>`;
}

function renderReview(session: Session, account: Account, review: Review) {
  const { plan, hasSeries } = review;
  const { unit } = session.config;
  const { terms, claims, totalBond } = plan;
  const balance = session.status?.balance.available ?? plan.availableBalance;
  const eventCount = claims.reduce((sum, { members }) => sum + members.events.length, 0);
  const isBusy = !!session.activity;
  const lacksFunds = balance < totalBond && !isBusy;
  const isRaised = claims.some(({ bond }) => bond > BigInt(session.fields.bond));
  const fundingAdvice = `Your balance is too low. Ask your lender or the registry's operator to send ${formatAmount(totalBond - balance, unit)} to ${account.signer.address}.`;
  return html`
    <section aria-label="Review">
      <h2>Review before you sign</h2>
      ${lacksFunds ? html`<p class="failure">${fundingAdvice}</p>` : nothing}
      ${hasSeries ? nothing : html`<p class="warning">${missingSeriesWarning}</p>`}
      ${renderExistingState(review, unit)}
      <small>${terms.policy.name}, wallet ${terms.wallet}</small>
      <dl>
        <dt>Blocks</dt><dd>${claims.map(({ scope }) => formatRange(scope)).join("; ")}</dd>
        <dt>Your balance</dt><dd>${formatAmount(balance, unit)}</dd>
        <dt>Bond</dt>
        <dd>
          ${formatAmount(totalBond, unit)}${claims.length > 1 ? ` in ${claims.length} claims, each with its own signature` : ""}
          ${isRaised ? html`<span class="warning">(raised to the minimum for this claim)</span>` : nothing}
        </dd>
        <dt>Window</dt><dd>${formatDuration(terms.windowMs)}; the bond is locked at least that long</dd>
        <dt>Possible loss</dt><dd><b>${formatAmount(totalBond, unit)}</b>, if someone proves an event that is not listed here</dd>
      </dl>
      ${guard([plan], () => renderDisclosure(review))}
      <div class="row actions">
        ${eventCount > 1 ? html`<small>You disclose ${formatNumber(eventCount)} events. Scroll to read them all.</small>` : nothing}
        <button ?disabled=${isBusy} @click=${() => session.cancelPlan()}>Back</button>
        <button class="primary" ?disabled=${isBusy || lacksFunds} @click=${() => session.submitPlan(account, plan)}>Sign and submit</button>
      </div>
    </section>`;
}

function renderExistingState({ status: { verdict, claims }, otherClaims }: Review, unit?: string) {
  const describeOpenClaim = (owner: string, { sequence, claim }: SealedClaim) =>
    `${owner} open claim ${sequence} on this wallet (blocks ${formatRange(claim?.scope)}) already locks ${formatAmount(claim?.bond, unit)}. Signing locks another bond.`;
  const warnings = [
    ...claims.filter(({ status }) => status === ClaimStatus.OPEN).map((sealed) => describeOpenClaim("Your", sealed)),
    ...otherClaims.map((sealed) => describeOpenClaim("Another account's", sealed)),
  ];
  const consequence = verdict.lookbackHeight
    ? "It counts until it has left the lookback."
    : "No claim can make this wallet CLEAN.";
  if (verdict.event) warnings.push(`Lenders already see EVENTS FOUND: ${describeEvent(verdict.event)}. ${consequence}`);
  return warnings.map((warning) => html`<p class="warning">${warning}</p>`);
}

function renderDisclosure({ plan: { claims }, status, timestamps }: Review) {
  const events = claims.flatMap(({ members }) => members.events);
  const eventList = html`<ol>${events.map((event) => html`<li>${formatDate(timestamps.get(event.position?.height ?? 0n))}: ${describeEvent(event)}</li>`)}</ol>`;
  return html`
    <article>
      <h3>${status.verdict.event && events.length === 0 ? "Further events" : "Events"} to disclose: ${events.length > 0 ? formatNumber(events.length) : "none"}</h3>
      ${events.length > 0 ? html`<p class="warning">Lenders will see EVENTS FOUND.</p>${eventList}` : nothing}
      <small>The claim is public and permanent, and links your account to the wallet.</small>
    </article>`;
}
