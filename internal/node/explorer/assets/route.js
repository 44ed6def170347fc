// A route is the URL's fragment: #/PAGE/KEY?PARAMETERS.
import { isUint64 } from "./api.js";

export function getRoute() {
  const [path, query] = location.hash.split("?");
  const [, page = "", encodedKey = ""] = path.split("/");
  // Unlike decodeURIComponent, URLSearchParams accepts a malformed escape.
  const key = new URLSearchParams(`key=${encodedKey}`).get("key") ?? "";
  return { page, key, parameters: new URLSearchParams(query) };
}

/** Returns the current route with other values of some parameters. @param {Record<string, string>} changes */
export function buildRoute(changes) {
  const { page, key, parameters } = getRoute();
  const query = new URLSearchParams({ ...Object.fromEntries(parameters), ...changes });
  return `/${page && `${page}/${encodeURIComponent(key)}`}?${query}`;
}

/** Returns a paging parameter, or "0" if it is absent or malformed. @param {string} name */
export function getPagingParameter(name) {
  const value = getRoute().parameters.get(name) ?? "";
  return isUint64(value) ? value : "0";
}

/** @param {string} key */
export function createKeyError(key) {
  const digitCount = key.match(/^0x([\da-f]*)$/i)?.[1].length;
  const problem = digitCount === undefined ? "is not a valid id" : `has ${digitCount} hex digits`;
  return new Error(
    `“${key.slice(0, 100)}” ${problem}. Enter a wallet (0x and 40 hex digits), a claim id (0x and 64) or a claim number from 1.`,
  );
}
