import type { Signer } from "@wuyan-lending/bcr";
import { createWalletClient, custom } from "viem";
import type {} from "viem/window";

/** Returns the account of the browser's EIP-1193 wallet. With getAddresses the wallet shows no prompt, and may give none. */
export async function getSigner(method: "getAddresses" | "requestAddresses"): Promise<Signer | undefined> {
  if (!window.ethereum) return undefined;
  const walletClient = createWalletClient({ transport: custom(window.ethereum, { retryCount: 0 }) });
  const [address] = await walletClient[method]();
  if (!address) return undefined;
  window.ethereum.on("accountsChanged", ([current]) => {
    if (current?.toLowerCase() !== address.toLowerCase()) location.reload();
  });
  return { address, signTypedData: (typedData) => walletClient.signTypedData({ account: address, ...typedData }) };
}
