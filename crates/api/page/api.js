// The HTTP API, as this page uses it. The token stays in this tab.

export class Refusal extends Error {
  constructor({ kind, message }) {
    super(message);
    this.kind = kind;
  }
}

export const keepToken = (token) => sessionStorage.setItem("token", token.trim());
export const hasToken = () => sessionStorage.getItem("token") !== null;
export const sleep = (ms) => new Promise((wake) => setTimeout(wake, ms));

async function call(path, signal, method) {
  const token = sessionStorage.getItem("token") ?? "";
  // A browser refuses to send other characters, with the same error as for a server that is down.
  if (!/^[!-~]+$/.test(token)) throw new Refusal({ kind: "unauthorized", message: "this is no token" });
  const headers = { Authorization: `Bearer ${token}` };
  const response = await fetch(`/v1/${path}`, { headers, signal, method });
  if (!response.ok) throw new Refusal((await response.json()).error);
  return response;
}

/** A worker that is paused must not leave the page looking live. */
export const get = async (path, limitMs = 10_000, method = "GET") => (await call(path, AbortSignal.timeout(limitMs), method)).json();

/** Server-sent events as [name, value]. EventSource cannot send a token. */
export async function* events(path, signal) {
  const reader = (await call(path, signal)).body.pipeThrough(new TextDecoderStream()).getReader();
  let unread = "";
  for (let chunk; !(chunk = await reader.read()).done; ) {
    const whole = (unread + chunk.value).split("\n\n");
    unread = whole.pop();
    for (const event of whole) {
      const [name, data] = [/^event: (.*)$/m.exec(event), /^data: (.*)$/m.exec(event)];
      if (name && data) yield [name[1], JSON.parse(data[1])];
    }
  }
}
