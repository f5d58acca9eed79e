package web_test

import (
	"testing"

	"github.com/fleetwave/fleetwave/api"
)

// The page's own code is called, since a fleet cannot be made to send the two in a given order.
func TestAProblemHasNoButtonUntilTheStatusShowsWhatItWouldEnd(t *testing.T) {
	_, b := open(t, api.Role_ROLE_DEPLOY)
	evaluate[bool](b, `(import('./problems.js').then(({problemList}) => {
		const buttons = (order, why) => problemList([{kind: 'stuck', order, services: ['shop']}],
			[{service: 'shop', stages: [], frozenBecause: why, rollout: {service: 'shop', pausedBy: why}}], 'shop')[0].querySelectorAll('button').length;
		const counts = ['resume', 'thaw'].map(order => order + ': ' + buttons(order, '') + ' then ' + buttons(order, 'ann: lunch'));
		document.body.append(Object.assign(document.createElement('p'), {id: 'counts', textContent: counts.join(', ')}));
	}), true)`)
	b.sees("#counts", "thaw")
	if got := evaluate[string](b, `document.getElementById('counts').textContent`); got != "resume: 0 then 1, thaw: 0 then 1" {
		t.Errorf("before and after the status, the numbers of buttons are %s", got)
	}
}
