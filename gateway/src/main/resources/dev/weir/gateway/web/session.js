// Holds the tab's access token. It is pasted in, or comes from the company's identity provider by way
// of the gateway's /auth paths, which keep the means to renew it in a cookie that no script can read.
const otherTabs = new BroadcastChannel('weir-sign-out');
let renewing = null;

export const token = () => sessionStorage.getItem('token');
export const useToken = value => sessionStorage.setItem('token', value);

/** Known once a token has been asked for. */
export const hasProvider = () => sessionStorage.getItem('provider') === 'true';

/** Gives the answer or the refusal, and throws if trying again later may help. */
async function post(step, headers) {
  const response = await fetch(`auth/${step}`, { method: 'POST', headers: { 'X-Requested-With': 'dashboard', ...headers } });
  const body = await response.json();
  if (response.status === 429 || response.status >= 500) throw Object.assign(new Error(body.message), { status: response.status });
  sessionStorage.setItem('provider', response.status !== 404);
  if (body.token) useToken(body.token);
  return body;
}

/** Replaces a token that was refused. Gives a message if it cannot. */
export function renew(refused) {
  if (token() !== refused) return Promise.resolve({ token: token() });
  // A provider may accept each refresh token only once, so tabs take turns.
  const ask = () => post('renew');
  renewing ??= (navigator.locks?.request('weir-renew', ask) ?? ask()).finally(() => (renewing = null));
  return renewing;
}

export async function startSignIn() {
  const { location: provider, pending } = await post('start');
  sessionStorage.setItem('pending', pending);
  sessionStorage.setItem('view', location.hash);
  location.assign(provider);
}

/** If the provider has just sent the browser back, completes that. Gives a message if it failed. */
export async function finishSignIn() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has('state')) return null;
  const pending = sessionStorage.getItem('pending') ?? '';
  sessionStorage.removeItem('pending');
  history.replaceState(null, '', location.pathname + (sessionStorage.getItem('view') ?? ''));
  const headers = { 'Weir-Code': answer.get('code') ?? '', 'Weir-State': answer.get('state'), 'Weir-Pending': pending };
  const { message } = await post('finish', headers).catch(problem => problem);
  return message && answer.has('error') ? 'The identity provider did not let you in.' : message;
}

export async function signOut() {
  const { location: next } = await post('sign-out');
  sessionStorage.removeItem('token');
  otherTabs.postMessage(null);
  location.assign(next);
}

otherTabs.addEventListener('message', () => {
  sessionStorage.removeItem('token');
  location.reload();
});
