// Reloads the page's content periodically, without losing the scroll position.

const minIntervalMilliseconds = 3000;
const maxIntervalMilliseconds = 30000;
// A slow page, such as a large exNode, is reloaded less often, to limit the load on the managers.
const intervalPerLoadTime = 10;

function isUserInteracting() {
  return document.activeElement.matches("input, main :focus-visible") || !getSelection().isCollapsed;
}

async function replaceContent() {
  const response = await fetch(location.href);
  const page = new DOMParser().parseFromString(await response.text(), "text/html");
  for (const selector of ["main", "#updated"]) {
    const [current, replacement] = [document.querySelector(selector), page.querySelector(selector)];
    if (!replacement) throw new Error(`response with status ${response.status} has no ${selector} element`);
    if (!current.isEqualNode(replacement)) current.replaceWith(replacement);
  }
}

async function refreshPage() {
  const startTime = performance.now();
  if (!document.hidden && !isUserInteracting()) {
    document.querySelector("#disconnected").hidden = await replaceContent().then(() => true, () => false);
  }
  scheduleRefresh(performance.now() - startTime);
}

function scheduleRefresh(loadMilliseconds) {
  const interval = Math.max(minIntervalMilliseconds, intervalPerLoadTime * loadMilliseconds);
  setTimeout(refreshPage, Math.min(interval, maxIntervalMilliseconds));
}

scheduleRefresh(performance.getEntriesByType("navigation")[0].responseEnd);
