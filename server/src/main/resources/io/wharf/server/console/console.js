// Replaces the content in place, so that the scroll position stays and the page outlasts its node.
const REQUEST_TIMEOUT_MILLIS = 15000;
const refreshMillis = 1000 * Number(document.body.dataset.refreshSeconds);

// The elements that can have the focus or a scroll position, in the same order on each version of a page.
function listControls() {
  return [...document.querySelectorAll("nav a, .scrollable")];
}

function replaceContent(page) {
  const states = listControls().map((control) => ({
    scrollLeft: control.scrollLeft,
    hasFocus: control === document.activeElement,
  }));
  document.body.replaceChildren(...page.body.children);
  listControls().forEach((control, index) => {
    control.scrollLeft = states[index]?.scrollLeft ?? 0;
    if (states[index]?.hasFocus) {
      control.focus({ preventScroll: true });
    }
  });
}

// Keeps the selected text, unless it is in a health line that has changed.
function replaceHealth(page) {
  const health = document.getElementById("health");
  const newHealth = page.getElementById("health");
  if (health && !health.isEqualNode(newHealth)) {
    health.replaceWith(newHealth);
  }
  document.getElementById("selection").hidden = false;
}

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
      replaceContent(page);
    } else {
      replaceHealth(page);
    }
  } catch (error) {
    document.getElementById("outage-cause").textContent = error.message;
    document.getElementById("health")?.replaceChildren();
    document.getElementById("selection").hidden = true;
    notice.hidden = false;
  }
  setTimeout(refreshContent, refreshMillis);
}

setTimeout(refreshContent, refreshMillis);
