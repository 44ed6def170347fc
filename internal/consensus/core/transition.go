package core

// FindTransitionEnd returns an index whose commit ends the transition to the membership at membershipIndex: a majority has then
// stored a commit index at which recovery needs no previous voter. It returns 0 unless the replica leads and has applied such an index.
func (c *Core) FindTransitionEnd(membershipIndex uint64) uint64 {
	if c.leadership == nil || c.state.membership.Index < membershipIndex || len(c.state.membership.previousVoters) > 0 {
		return 0
	}
	return c.log.GetLast().Index + 1
}
