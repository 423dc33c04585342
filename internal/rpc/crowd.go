package rpc

// Connections counts those that are open to the handler's port. By it a server can tell its callers how many others there are.
func (p *Peer) Connections() int { return int(p.session.port.connections.Used()) }
