package api

import "time"

// The kinds of work.
const (
	Polling    = polling
	Following  = following
	Querying   = querying
	DryRunning = dryRunning
	Submitting = submitting
)

type Kind = kind

// Overdraw gives a host a debt that takes a while to pay, beyond all that has been saved.
func (s *Server) Overdraw(host string, k kind, while time.Duration) {
	s.budget.Charge(debtor{host, k}, max(cores, budgetShare)*int(while+budgetSavings)/budgetShare)
}
