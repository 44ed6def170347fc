// A route is the URL's fragment: #/PAGE/KEY?PARAMETERS.
import { isUint64 } from "./api.js";

export function getRoute() {
  const [path, query] = location.hash.split("?");
  const [, page = "", encodedKey = ""] = path.split("/");
  // Unlike decodeURIComponent, URLSearchParams accepts a malformed escape.
  const key = new URLSearchParams(`key=${encodedKey}`).get("key")?.replace(/^0X/, "0x") ?? "";
  return { page, key, parameters: new URLSearchParams(query) };
}

/** Returns the current route with other values of some parameters. Undefined removes one. @param {Record<string, string | undefined>} changes */
export function buildRoute(changes) {
  const { page, key, parameters } = getRoute();
  for (const [name, value] of Object.entries(changes)) {
    if (value === undefined) parameters.delete(name);
    else parameters.set(name, value);
  }
  return `/${page && `${page}/${encodeURIComponent(key)}`}?${parameters}`;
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
