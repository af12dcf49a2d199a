// Calls to the coordinator that served the page.

export class Problem extends Error {
  constructor({ reason, message }) {
    super(message);
    this.reason = reason;
  }
}

const NOT_PLAIN = /[^ -~]/;

const bytesOf = (text) => new TextEncoder().encode(text);
const hex = (bytes) => Array.from(new Uint8Array(bytes), (byte) => byte.toString(16).padStart(2, "0")).join("");

// On loopback without TLS, any account can take a stopped coordinator's port. So the token is neither sent nor
// kept there. In its place goes a pass that ends with the coordinator's process: see `unsealed` in net/proof.py.
export async function credentialFor(token) {
  if (location.protocol === "https:" || !isSecureContext || !token || NOT_PLAIN.test(token)) return token;
  const hashed = hex(await crypto.subtle.digest("SHA-256", bytesOf(token)));
  const run = await (await fetch("web/run", { signal: AbortSignal.timeout(15_000) })).arrayBuffer();
  const key = await crypto.subtle.importKey("raw", bytesOf(hashed), "PBKDF2", false, ["deriveBits"]);
  const pad = await crypto.subtle.deriveBits({ name: "PBKDF2", hash: "SHA-256", salt: run, iterations: 1 }, key, 8 * token.length);
  return `page.${hashed.slice(0, 16)}${hex(new Uint8Array(pad).map((byte, at) => byte ^ token.charCodeAt(at)))}`;
}

async function send(path, body, method, patience) {
  if (NOT_PLAIN.test(sessionStorage.token)) {
    throw new Problem({ reason: "unauthorized", message: "A token has only plain letters, digits and signs. Enter it without quotes." });
  }
  const answer = await fetch(`v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.token}`, "Content-Type": "application/json", "Kinmul-Attempt": freshKey() },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(patience),
  });
  if (!answer.ok) throw new Problem(await answer.json());
  return answer;
}

// A 64-bit checksum does not fit a number, so it keeps its digits for the provenance that is saved.
const keepChecksum = (key, value, context) => (key === "counts_checksum" && context ? JSON.rawJSON(context.source) : value);

export async function call(path, body, method = body ? "POST" : "GET") {
  const readsTiles = body || path.endsWith("/summary"); // which may have to be archived first
  const answer = await send(path, body, method, readsTiles ? 75_000 : 15_000);
  return answer.status === 204 ? null : JSON.parse(await answer.text(), path.includes("/manifest") ? keepChecksum : undefined);
}

const TRIES = 5;

// Sends a change with a key of its own, so that a copy which arrives late undoes no later change.
// `check` may throw to stop it. It runs after the key is issued, and the service refuses a key that is older than
// another change, so what `check` has seen still holds when this change is made.
export async function change(method, path, values = {}, check = () => {}) {
  for (let tries = 1; ; tries++) {
    const { key } = await call("keys", undefined, "POST");
    await check();
    try {
      return await call(`${path}?${query({ ...values, key })}`, undefined, method);
    } catch (error) {
      if (tries === TRIES || !error.message.endsWith("ask again with a new key")) throw error;
    }
  }
}

export const text = async (path) => (await send(path, undefined, "GET", 300_000)).text();

export const freshKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

export const query = (values) => new URLSearchParams(Object.entries(values).filter(([, value]) => value));
