package verdict

// SetMaxSpanCount lowers a limit that a test would need a million claims to reach.
func (e *Evaluator) SetMaxSpanCount(count int) { e.maxSpanCount = count }
