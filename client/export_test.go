package client

// SkipURLCheck puts c in the state after its URLs have passed their check, for the tests of what happens to later calls.
func (c *Client) SkipURLCheck() {
	c.replicas.binder.current.Store(&binding{registryID: c.replicas.binder.registryID})
}
