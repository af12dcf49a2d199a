// Filling a part of the page with what is read from the service, and trying again if a failure may pass.

import { failure, note } from "./dom.js";

const [FIRST_PAUSE_MS, LONGEST_PAUSE_MS] = [1500, 20_000]; // a try may fetch 100 MB

const mayPass = (error) => error.reason === "unavailable" || error.name !== "Error"; // the browser's own have other names

// `read` gives the elements. A failure stays in their place, as `showFailure` puts it, until a later try succeeds.
export async function readInto(place, signal, read, showFailure = failure) {
  place.replaceChildren(note("Reading it…"));
  for (let pause = FIRST_PAUSE_MS; !signal.aborted; pause = Math.min(2 * pause, LONGEST_PAUSE_MS)) {
    try {
      const elements = await read();
      if (!signal.aborted) place.replaceChildren(...elements);
      return;
    } catch (error) {
      if (!signal.aborted) place.replaceChildren(showFailure(error));
      if (!mayPass(error)) return;
    }
    await new Promise((wake) => setTimeout(wake, pause));
  }
}
