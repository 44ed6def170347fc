import { html, render } from "lit-html";
import { loadConfig } from "./config";
import { Session } from "./session";
import { renderPage } from "./view";

try {
  if (!isSecureContext) throw new Error("it must be served over HTTPS, or from localhost");
  const config = await loadConfig();
  const session: Session = new Session(config, () => render(renderPage(session), document.body));
  await session.connectWallet("getAddresses");
} catch (error) {
  render(html`<p role="alert" class="failure">This page or its config.json is not set up correctly. ${error}</p>`, document.body);
}
