// Calls to the fleet, through the process that serves this page.

// call throws an Error with the fleet's code, and with refused set if the order will certainly never be carried out.
export async function call(method, request = {}) {
  const response = await fetch(`api/${method}`, {method: 'POST', body: JSON.stringify(request)})
    .catch(() => { throw new Error('`fleetwave dashboard` does not answer. Is it still running?'); });
  if (!response.ok) throw new Error(await response.text());
  const answer = await response.json();
  if (answer.error) throw Object.assign(new Error(), answer.error);
  return answer;
}

// watch calls on.all with a summary of every service, and on.one with this service's racks too. It returns a function
// that stops watching.
export function watch(service, on) {
  const events = new EventSource(`api/status?${new URLSearchParams({service})}`);
  for (const [name, see] of Object.entries(on)) events.addEventListener(name, e => see(JSON.parse(e.data)));
  return () => events.close();
}
