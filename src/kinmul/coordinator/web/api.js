// Calls to the coordinator that served the page.

export class Problem extends Error {
  constructor({ reason, message }) {
    super(message);
    this.reason = reason;
  }
}

async function send(path, body, method, patience) {
  const answer = await fetch(`v1/${path}`, {
    method,
    headers: { Authorization: `Bearer ${sessionStorage.token}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(patience),
  });
  if (!answer.ok) throw new Problem(await answer.json());
  return answer;
}

export async function call(path, body, method = body ? "POST" : "GET") {
  const answer = await send(path, body, method, body ? 75_000 : 15_000); // a tile may have to be archived first
  return answer.status === 204 ? null : answer.json();
}

export const text = async (path) => (await send(path, undefined, "GET", 300_000)).text();

export const freshKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");

export const query = (values) => new URLSearchParams(Object.entries(values).filter(([, value]) => value));
