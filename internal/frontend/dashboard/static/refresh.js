// Keeps the page current, and says so whenever it is not.
//
// A refresh patches the existing nodes instead of replacing them. Focus, selection, scroll positions and a click
// in progress therefore survive it, and it never has to wait for the user.

const minIntervalMilliseconds = 3000;
const maxIntervalMilliseconds = 30000;
// A large exNode, or a directory or filtered list amid much damage, is reloaded less often, to limit the load on the managers.
// Any other page is slow only because something has failed, which is when it must be current.
const intervalPerLoadTime = document.querySelector("#extent-map, #directory, #damaged-files.filtered") ? 10 : 0;
// A refresh may take this long, or three times as long as the last one, before the page counts as out of date.
const minGraceMilliseconds = 4000;
// This exceeds the default timeout of the dashboard's own requests, whose error is worth showing.
const requestTimeoutMilliseconds = 90000;
const tickMilliseconds = 250;

// These are wall-clock times, which advance while the computer sleeps.
let refreshTime, expiryTime;
let isRefreshing = false;

function patchAttributes(current, replacement) {
  for (const name of current.getAttributeNames()) {
    if (!replacement.hasAttribute(name)) current.removeAttribute(name);
  }
  for (const { name, value } of replacement.attributes) {
    if (current.getAttribute(name) !== value) current.setAttribute(name, value);
  }
}

function patchNode(current, replacement) {
  if (current.isEqualNode(replacement)) return;
  if (current.nodeName !== replacement.nodeName) {
    current.replaceWith(replacement);
  } else if (current.nodeType !== Node.ELEMENT_NODE) {
    current.nodeValue = replacement.nodeValue;
  } else {
    patchAttributes(current, replacement);
    const [children, replacements] = [[...current.childNodes], [...replacement.childNodes]];
    children.forEach((child, index) => (index < replacements.length ? patchNode(child, replacements[index]) : child.remove()));
    current.append(...replacements.slice(children.length));
  }
}

function recordLoad(loadMilliseconds) {
  refreshTime = Date.now() + Math.min(Math.max(minIntervalMilliseconds, intervalPerLoadTime * loadMilliseconds), maxIntervalMilliseconds);
  expiryTime = refreshTime + Math.max(minGraceMilliseconds, 3 * loadMilliseconds);
}

async function refreshPage() {
  const startTime = Date.now();
  isRefreshing = true;
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    const page = new DOMParser().parseFromString(await response.text(), "text/html");
    for (const selector of ["main", "#updated"]) patchNode(document.querySelector(selector), page.querySelector(selector));
    recordLoad(Date.now() - startTime);
  } catch {
    [refreshTime, expiryTime] = [Date.now() + minIntervalMilliseconds, 0];
  }
  isRefreshing = false;
}

function checkAge() {
  const isOutdated = Date.now() > expiryTime;
  document.querySelector("#outdated").hidden = !isOutdated;
  document.body.classList.toggle("outdated", isOutdated);
  if (!isRefreshing && !document.hidden && Date.now() >= refreshTime) refreshPage();
}

recordLoad(performance.getEntriesByType("navigation")[0].responseEnd);
setInterval(checkAge, tickMilliseconds);
document.addEventListener("visibilitychange", checkAge);
