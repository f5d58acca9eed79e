package diagnosis

// A ControllerSummary is what the dashboard shows of a controller.
type ControllerSummary struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	Leads  bool   `json:"leads"`
	// Fault follows the controller's name in a sentence, and is empty if nothing is wrong.
	Fault string `json:"fault"`
}

// Summaries returns one for each controller. The survey may be nil.
func (s *Survey) Summaries() (summaries []ControllerSummary) {
	if s == nil {
		return nil
	}
	for _, c := range s.Controllers {
		fault, _, _ := c.fault()
		summaries = append(summaries, ControllerSummary{Name: c.Name, Region: c.Region, Leads: c.Err == nil && c.Answer == s.Leader, Fault: fault})
	}
	return summaries
}
