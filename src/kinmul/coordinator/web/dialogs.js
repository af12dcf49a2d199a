// Asking before a change, and sharing. The page refreshes whenever a dialog closes.

import { call } from "./api.js";
import { button, byId, failure, html, note, show } from "./dom.js";

// Shows a request's refusal in the element with this ID.
export async function attempt(errorId, act) {
  show(errorId);
  try {
    await act();
  } catch (error) {
    show(errorId, failure(error));
  }
}

export function ask(question, answer, method, path) {
  const confirm = async () => {
    await call(path, undefined, method);
    byId("ask").close();
  };
  show("question", question);
  show("ask-error");
  show("confirm", answer);
  byId("confirm").onclick = () => attempt("ask-error", confirm);
  byId("ask").showModal();
}

// `path` leads to the cohort or the job.
export function shareDialog(what, path) {
  const id = path.split("/")[1];
  const change = async (method, who) => {
    const { key } = await call("keys", undefined, "POST");
    return call(`shares/${id}/${encodeURIComponent(who)}?key=${key}`, undefined, method);
  };
  const endPublic = async () => call(path, { shared: false, revision: (await call(path)).revision }, "PATCH");
  const line = (who, end) => html("li", {}, who, button("Take back", id + who, () => thenList(end)));

  function thenList(act) {
    return attempt("share-error", async () => {
      await act();
      const { shared, shared_with: recipients } = await call(path);
      const lines = recipients.map((who) => line(who, () => change("DELETE", who)));
      if (shared) lines.unshift(line("Every user of the service", endPublic));
      show("recipients", lines.length ? lines : html("li", {}, note("Only you have it.")));
    });
  }

  byId("share-form").onsubmit = (event) => {
    event.preventDefault();
    thenList(async () => {
      await change("PUT", byId("recipient").value.trim());
      event.target.reset();
    });
  };
  byId("share-form").reset();
  show("share-title", `Share ${what}`);
  show("recipients");
  byId("share").showModal();
  thenList(async () => show("groups", (await call("groups")).map(({ name }) => html("option", { value: name }))));
}
