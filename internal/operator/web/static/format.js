// Numbers and times in words. The API's 64-bit integers arrive as strings.

const grouped = new Intl.NumberFormat('en');
const withSeconds = new Intl.DateTimeFormat('en-GB', {timeStyle: 'medium'});
const dayAndTime = new Intl.DateTimeFormat('en-GB', {dateStyle: 'medium', timeStyle: 'short'});

export const number = n => grouped.format(n);
export const count = (n, noun) => `${number(n)} ${noun}${+n === 1 ? '' : 's'}`;
export const short = id => id.slice(0, 12);

// percent rounds down, so that 100% always means all.
export function percent(part, whole) {
  const tenths = whole > 0 ? 1000 * part / whole : 0;
  return tenths > 0 && tenths < 1 ? '<0.1%' : `${Math.floor(tenths) / 10}%`;
}

export function bytes(n) {
  const units = ['B', 'kB', 'MB', 'GB', 'TB', 'PB'];
  let unit = 0;
  for (n = +n; n >= 999.5 && unit < units.length - 1; n /= 1000) unit++;
  return `${unit ? n.toPrecision(3) : n} ${units[unit]}`;
}

export function duration(ms) {
  const s = Math.max(0, ms) / 1000;
  if (s < 10) return `${s.toFixed(1)} s`;
  if (s < 120) return `${Math.floor(s)} s`;
  if (s < 3600) return `${Math.floor(s / 60)} min ${Math.floor(s % 60)} s`;
  return `${Math.floor(s / 3600)} h ${Math.floor(s % 3600 / 60)} min`;
}

export function clock(stamp) {
  const when = new Date(+stamp.wallUnixMs);
  return (when.toDateString() === new Date().toDateString() ? withSeconds : dayAndTime).format(when);
}

export const timeOfDay = unixMs => withSeconds.format(unixMs).slice(0, 5);

export const sentence = text => text.charAt(0).toUpperCase() + text.slice(1);

// elapsed is the time between two stamps, as fleet.ElapsedMs gives it. It includes any outage of all controllers.
export function elapsed(from, to) {
  const byFleet = to.fleetMs - from.fleetMs, mayHaveStood = from.clockRun !== to.clockRun || byFleet === 0;
  return Math.max(0, byFleet, mayHaveStood ? to.wallUnixMs - from.wallUnixMs : 0);
}
