// Asking before a change, and sharing. The page refreshes whenever a dialog closes.

import { call, change } from "./api.js";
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

export function ask(question, answer, act, ...details) {
  const confirm = async () => {
    await act();
    byId("ask").close();
  };
  show("question", question);
  byId("details").replaceChildren(...details.filter(Boolean));
  show("ask-error");
  show("confirm", answer);
  byId("confirm").onclick = () => attempt("ask-error", confirm);
  byId("ask").showModal();
}

let shown; // a slow answer about one thing must not fill the dialog of the next

// `path` leads to the cohort or the job. `check` is as for `change`, and runs before each new share.
export function shareDialog(what, path, check, remark) {
  const id = (shown = path).split("/")[1];
  const changeShare = (method, who, check) => change(method, `shares/${id}/${encodeURIComponent(who)}`, {}, check);
  const endPublic = async () => call(path, { shared: false, revision: (await call(path)).revision }, "PATCH");
  const line = (who, which) => {
    const end = who === "*" ? endPublic : () => changeShare("DELETE", who);
    const takeBack = () => {
      byId("recipient").focus(); // since this button is about to go
      thenList(end);
    };
    return html("li", {}, who === "*" ? "Every user of the service" : who, which, button("Take back", id + who, takeBack));
  };

  function thenList(act) {
    return attempt("share-error", async () => {
      await act();
      const { shared, shared_with: recipients, other_versions_shared_with: others = [] } = await call(path);
      if (shown !== path) return;
      const lines = [...(shared ? ["*"] : []), ...recipients].map((who) => line(who));
      lines.push(...others.map((who) => line(who, " (another version)")));
      show("recipients", lines.length ? lines : html("li", {}, note("Only you have it.")));
    });
  }

  byId("share-form").onsubmit = (event) => {
    event.preventDefault();
    thenList(async () => {
      await changeShare("PUT", byId("recipient").value.trim(), check);
      event.target.reset();
    });
  };
  byId("share-form").reset();
  show("share-title", `Share ${what}`);
  show("share-remark", remark && html("p", { class: "warning" }, remark));
  show("recipients");
  byId("share").showModal();
  thenList(async () => show("groups", (await call("groups")).map(({ name }) => html("option", { value: name }))));
}
