import { createWalletClient, custom, isAddress } from "viem";
import type {} from "viem/window";
import { claimHistory } from "./borrower";

const form = document.querySelector("form") as HTMLFormElement;
const fieldset = document.querySelector("fieldset") as HTMLFieldSetElement;
const progressList = document.querySelector("ol") as HTMLOListElement;
const output = document.querySelector("output") as HTMLOutputElement;

function reportProgress(text: string): void {
  progressList.appendChild(document.createElement("li")).textContent = text;
}

async function submitForm(fields: Record<string, string>): Promise<string> {
  if (!window.ethereum) throw new Error("this browser has no EIP-1193 wallet");
  const walletClient = createWalletClient({ transport: custom(window.ethereum) });
  const [account] = await walletClient.requestAddresses();
  const wallet = fields.wallet || account;
  if (!isAddress(wallet)) throw new Error(`wallet ${wallet} has an invalid EIP-55 checksum`);
  const { registryUrl, sourceUrl, policy, bond } = fields;
  return claimHistory({ registryUrl, sourceUrl, policy, wallet, account, bond: BigInt(bond), walletClient, reportProgress });
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const fields = Object.fromEntries(new FormData(form)) as Record<string, string>;
  fieldset.disabled = true;
  progressList.replaceChildren();
  output.value = "";
  output.value = await submitForm(fields).then(
    (verdict) => `Verdict: ${verdict}`,
    (error) => `Error: ${error.shortMessage ?? error.message}`,
  );
  fieldset.disabled = false;
});
