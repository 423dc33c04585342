//go:build !unix

package admission

import "net"

func hasBytes(net.Conn) bool { return false }
