/** @typedef {Node | string} Content A string becomes a text node, so no API value is ever parsed as HTML. */

/**
 * @param {string} tag
 * @param {Record<string, string>} attributes
 * @param {...Content} children
 */
export function createElement(tag, attributes, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** @param {string} title @param {...Content} children */
export function createSection(title, ...children) {
  return createElement("section", { "aria-label": title }, createElement("h2", {}, title), ...children);
}

/** @param {Record<string, Content | undefined>} fields Undefined fields are left out. */
export function createFields(fields) {
  const entries = Object.entries(fields).flatMap(([name, value]) =>
    value === undefined
      ? []
      : createElement("div", { "data-key": name }, createElement("dt", {}, name), createElement("dd", {}, value)),
  );
  return createElement("dl", { class: "fields" }, ...entries);
}

/** @param {string[]} headers @param {Content[][]} rows The first cell identifies its row. */
export function createTable(headers, rows, emptyText = "None.") {
  if (rows.length === 0) return createNote(emptyText);
  /** @param {Content[]} row */
  const createRow = (row) => {
    const cells = row.map((cell, index) => createElement("td", { "data-label": headers[index] }, cell));
    return createElement("tr", { "data-key": cells[0].textContent }, ...cells);
  };
  const head = createElement("thead", {}, createElement("tr", {}, ...headers.map((header) => createElement("th", {}, header))));
  const body = createElement("tbody", {}, ...rows.map(createRow));
  return createElement("div", { class: "scroll" }, createElement("table", {}, head, body));
}

/** @param {Content[]} items */
export function createList(items) {
  return createElement("ul", {}, ...items.map((item) => createElement("li", {}, item)));
}

/** @param {string} text */
export function createNote(text) {
  return createElement("p", { class: "note" }, text);
}

/** @param {string} text */
export function createCode(text) {
  return createElement("code", {}, text);
}

/** @param {string} route @param {Content} label */
export function createLink(route, label) {
  return createElement("a", { href: `#${route}` }, label);
}

/** @param {Record<string, string | false>} routes Keyed by label. False leaves the link out. */
export function createPager(routes) {
  return createElement("nav", {}, ...Object.entries(routes).flatMap(([label, route]) => (route ? createLink(route, label) : [])));
}

/** @param {string} enumValue Such as VERDICT_KIND_CLEAN or OPEN. @param {string} [state] Selects another color. */
export function createBadge(enumValue, state) {
  const name = enumValue.replace(/^(VERDICT_KIND|REPLICA_ROLE)_/, "");
  return createElement("span", { class: "badge", "data-state": state ?? name }, name);
}

/** @param {string | number} value */
export function formatInteger(value = 0) {
  return BigInt(value).toLocaleString("en-US");
}

/** @param {{ fromHeight: string | number, throughHeight: string | number, fromLogIndex?: number, endLogIndex?: number }} range */
export function formatHeights({ fromHeight, throughHeight, fromLogIndex, endLogIndex }) {
  const first = formatInteger(fromHeight) + (fromLogIndex ? ` (log ${formatInteger(fromLogIndex)})` : "");
  const last = formatInteger(throughHeight) + (endLogIndex ? ` (log ${formatInteger(endLogIndex - 1)})` : "");
  return first === last ? first : `${first} to ${last}`;
}

/** @param {string | number} milliseconds */
export function formatDuration(milliseconds = 0) {
  const seconds = Math.ceil(Number(milliseconds) / 1000);
  const amounts = { d: seconds / 86400, h: (seconds / 3600) % 24, min: (seconds / 60) % 60, s: seconds % 60 };
  return (
    Object.entries(amounts)
      .flatMap(([unit, amount]) => (amount >= 1 ? `${Math.floor(amount)} ${unit}` : []))
      .join(" ") || "0 s"
  );
}

/** @param {string | number} [seconds] */
export function formatTimestamp(seconds) {
  if (seconds === undefined) return "time unknown";
  return new Date(Number(seconds) * 1000).toISOString().replace("T", " ").replace(".000Z", " UTC");
}
