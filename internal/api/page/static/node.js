// Asking the node that served the page. Paths are relative, so that it works
// under a proxy's prefix too.

const timeoutMs = 8000;

// The same request may succeed later. The TypeScript client has an error of this name and meaning too.
class Unanswered extends Error {
  name = 'Unanswered';
}

const passingStatuses = [429, 502, 503, 504];

async function request(path, options) {
  const reply = await fetch(path, {...options, signal: AbortSignal.timeout(timeoutMs)}).catch(error => { throw new Unanswered(error.message); });
  const body = await reply.json().catch(() => null);
  if (reply.ok && body) return body;
  if (reply.ok) throw new Unanswered('the node’s reply was cut off or garbled');
  const Failure = passingStatuses.includes(reply.status) ? Unanswered : Error;
  throw new Failure(body?.message ?? `the node answered ${reply.status}`, {cause: body?.code});
}

// get reads one of the page's own views.
export const get = path => request(`page/${path}`);

// call calls a method of the public API, in whose JSON a 64-bit number is a
// string and a zero is left out.
export const call = (method, message) => request(`megablock.api.v1.NodeService/${method}`, {
  method: 'POST', headers: {'Content-Type': 'application/json'}, body: JSON.stringify(message),
});
