package check

import "os"

// DemandsTrials turns on the rules, here and in package explore, that only a judge which holds trials can keep. It goes away
// when the product has that judge.
var DemandsTrials = os.Getenv("LAB_DEMANDS_TRIALS") != ""
