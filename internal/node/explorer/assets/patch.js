/** @param {Node} node */
function getKey(node) {
  return node instanceof Element ? `${node.nodeName} ${node.getAttribute("data-key") ?? node.getAttribute("aria-label")}` : "";
}

/**
 * Makes the children of parent equal to expectedChildren. A node with the same key is edited and never moved, so it keeps
 * its focus, selection and scroll position.
 * @param {Element} parent
 * @param {Node[]} expectedChildren
 */
export function patchChildren(parent, expectedChildren) {
  const remaining = [...parent.childNodes];
  for (const expected of expectedChildren) {
    const index = remaining.findIndex((node) => getKey(node) === getKey(expected));
    if (index < 0) {
      parent.insertBefore(expected, remaining[0] ?? null);
      continue;
    }
    patchNode(remaining[index], expected);
    for (const skipped of remaining.splice(0, index + 1).slice(0, -1)) skipped.remove();
  }
  for (const node of remaining) node.remove();
}

/** @param {Node} node @param {Node} expected */
function patchNode(node, expected) {
  if (node.isEqualNode(expected)) return;
  if (!(node instanceof Element && expected instanceof Element)) {
    node.nodeValue = expected.nodeValue;
    return;
  }
  // The user owns the open attribute of a details element.
  for (const name of node.getAttributeNames()) if (name !== "open" && !expected.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of expected.attributes) {
    // The content security policy allows an inline style only through the style property.
    if (name === "style" && node instanceof HTMLElement) node.style.cssText = value;
    else if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  patchChildren(node, [...expected.childNodes]);
}
