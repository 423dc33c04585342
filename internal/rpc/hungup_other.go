//go:build !unix

package rpc

import "net"

// hungUp cannot tell on this system, so the first call to a dead peer has an
// unknown outcome instead of being refused.
func hungUp(net.Conn) bool { return false }
