// Calls to the fleet, through the process that serves this page.

async function request(address, options) {
  const response = await fetch(address, options)
    .catch(() => { throw new Error('the dashboard\'s server does not answer. Is it still running?'); });
  // The session has ended. Loading the same address signs in again, and comes back here.
  if (response.status === 401 && !leaving) location.reload();
  if (!response.ok) throw new Error(await response.text());
  return response;
}

// call throws an Error with the fleet's code, and with refused set if the order will certainly never be carried out.
export async function call(method, message = {}) {
  const answer = await (await request(`api/${method}`, {method: 'POST', body: JSON.stringify(message)})).json();
  if (answer.error) throw Object.assign(new Error(), answer.error);
  return answer;
}

// readLog takes a service, and either a host or a commit.
export const readLog = async query => (await request(`api/log?${new URLSearchParams(query)}`)).text();

let leaving = false;
export async function signOut() {
  leaving = true;
  await call('SignOut');
  location.assign('signed-out');
}

const retryMs = 2000;

// watch calls on.all with a summary of every service, on.problems with what is wrong now, and on.one with this service's
// racks too. It tells onReachable whether the process that serves this page answers. It returns a function that stops watching.
export function watch(service, on, onReachable) {
  let events;
  const connect = () => {
    events = new EventSource(`api/status?${new URLSearchParams({service})}`);
    events.onopen = () => onReachable(true);
    events.onerror = () => onReachable(false);
    for (const [name, see] of Object.entries(on)) events.addEventListener(name, e => see(JSON.parse(e.data)));
  };
  // A browser reconnects by itself, except after an error status, which a proxy gives while the server restarts.
  const retry = setInterval(() => events.readyState === EventSource.CLOSED && connect(), retryMs);
  connect();
  return () => { clearInterval(retry); events.close(); };
}
