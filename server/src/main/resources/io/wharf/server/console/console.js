// Replaces the content in place, so that the scroll position stays and the page outlasts its node.
const REQUEST_TIMEOUT_MILLIS = 15000;
const refreshMillis = 1000 * Number(document.body.dataset.refreshSeconds);

async function refreshContent() {
  const notice = document.getElementById("outage");
  try {
    const response = await fetch(location.origin + location.pathname, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS) });
    const text = await response.text();
    if (!response.ok) {
      throw new Error(text);
    }
    const page = new DOMParser().parseFromString(text, "text/html");
    if (getSelection().isCollapsed || !notice.hidden) {
      document.body.replaceChildren(...page.body.children);
    }
  } catch (error) {
    document.getElementById("outage-cause").textContent = error.message;
    notice.hidden = false;
  }
  setTimeout(refreshContent, refreshMillis);
}

setTimeout(refreshContent, refreshMillis);
