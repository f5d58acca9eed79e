package check

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/anishathalye/porcupine"
)

func TestTheRegisterIsJudgedAsAFullSearchWouldJudgeIt(t *testing.T) {
	register := porcupine.Model{
		Init: func() any { return "" },
		Step: func(state, input, _ any) (bool, any) {
			o := input.(operation)
			return o.isWrite || o.value == state, o.value
		},
	}
	rng, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 20_000 {
		var ours []operation
		var theirs []porcupine.Operation
		values := []string{""}
		for i := range 2 + rng.IntN(9) {
			o := operation{isWrite: rng.IntN(2) == 0, value: values[max(0, len(values)-1-rng.IntN(3))], invoked: moment(i + rng.IntN(5))}
			if o.returned = o.invoked + moment(rng.IntN(6)); o.isWrite {
				o.value = fmt.Sprint(i)
				values = append(values, o.value)
			}
			ours, theirs = append(ours, o), append(theirs, porcupine.Operation{Input: o, Call: int64(o.invoked), Return: int64(o.returned)})
		}
		want := porcupine.CheckOperations(register, theirs)
		if verdicts[want]++; want != (notLinearizableAt(ours) == never) {
			t.Fatalf("a search says %v of %+v", want, ours)
		}
	}
	if min(verdicts[true], verdicts[false]) < 2000 {
		t.Errorf("the histories are too much alike: %v", verdicts)
	}
}
