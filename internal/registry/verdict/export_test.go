package verdict

// CountSummaries returns the number of cached summaries.
func (e *Evaluator) CountSummaries() int {
	e.summaries.mutex.Lock()
	defer e.summaries.mutex.Unlock()
	return e.summaries.entries.Len()
}
