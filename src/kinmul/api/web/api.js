// Calls to the coordinator that served the page.

export class Problem extends Error {
  constructor({ reason, message }) {
    super(message);
    this.reason = reason;
  }
}

export async function call(path, body) {
  const answer = await fetch(`v1/${path}`, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${sessionStorage.token}`, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(15_000),
  });
  if (!answer.ok) throw new Problem(await answer.json());
  return answer.json();
}
