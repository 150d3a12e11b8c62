// Runs the console's script on the page at CONSOLE_URL, which must be that of a healthy cluster.
import assert from "node:assert/strict";
import test from "node:test";
import { JSDOM } from "jsdom";

const url = process.env.CONSOLE_URL;
const headers = { Authorization: "Basic " + Buffer.from(process.env.CONSOLE_LOGIN).toString("base64") };
const healthyHtml = await (await fetch(url, { headers })).text();
const script = await (await fetch(url + "console.js")).text();

function openPage() {
  const { window } = new JSDOM(healthyHtml, { url, runScripts: "outside-only" });
  let scheduledRefresh;
  window.setTimeout = (callback) => (scheduledRefresh = callback);
  window.eval(script);
  const refreshPage = (text, status = 200) => {
    window.fetch = async () => new Response(text, { status });
    return scheduledRefresh();
  };
  assert.match(window.document.body.textContent, /All nodes serve/);
  return { document: window.document, refreshPage };
}

test("updates the health line and shows a notice while text is selected", async () => {
  const { document, refreshPage } = openPage();
  const heading = document.querySelector("h3");
  document.getSelection().selectAllChildren(heading);
  await refreshPage(healthyHtml.replace("All nodes serve.", "etl-0 cannot serve."));
  assert.match(document.getElementById("health").textContent, /etl-0 cannot serve/);
  assert.equal(document.getElementById("selection").hidden, false);
  assert.ok(heading.isConnected);
});

test("removes the health line during an outage", async () => {
  const { document, refreshPage } = openPage();
  await refreshPage("storage is unavailable", 503);
  assert.equal(document.getElementById("outage").hidden, false);
  assert.doesNotMatch(document.body.textContent, /All nodes serve/);
  await refreshPage(healthyHtml);
  assert.equal(document.getElementById("outage").hidden, true);
  assert.match(document.body.textContent, /All nodes serve/);
});

test("keeps the scroll position and the focus of a table", async () => {
  const { document, refreshPage } = openPage();
  const findTable = () => [...document.querySelectorAll(".scrollable")].at(-1);
  const oldTable = findTable();
  oldTable.scrollLeft = 40;
  oldTable.focus();
  await refreshPage(healthyHtml);
  assert.notEqual(findTable(), oldTable);
  assert.equal(findTable().scrollLeft, 40);
  assert.equal(document.activeElement, findTable());
});
