import { syncBuiltinESMExports } from "node:module";
import { install } from "@sinonjs/fake-timers";

/**
 * Replaces the timers and performance.now until the test of context ends. The time then advances only to the next timer, once
 * no promise can make progress, so the test must not use real I/O.
 */
export function installSimulatedTime(context) {
  const clock = install({ toFake: ["setTimeout", "clearTimeout", "performance"], shouldClearNativeTimers: true });
  syncBuiltinESMExports(); // Updates the imports from node:timers/promises.
  context.mock.method(AbortSignal, "timeout", (timeoutMs) => {
    const controller = new AbortController();
    setTimeout(() => controller.abort(new DOMException("the signal timed out", "TimeoutError")), timeoutMs);
    return controller.signal;
  });
  clock.setTickMode({ mode: "nextAsync" });
  context.after(() => {
    clock.uninstall();
    syncBuiltinESMExports();
  });
}
