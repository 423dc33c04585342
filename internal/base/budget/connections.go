package budget

import (
	"context"
	"net"
	"syscall"
)

// enoughFiles is the limit on open files at which every port holds all the connections that it may. Those of one node's
// ports add up to under 80% of it, which leaves the rest for its own files and calls.
const enoughFiles = 16384

// Connections returns the budget of a port that holds so many, or fewer in proportion if the process may not open enoughFiles.
func Connections(most int64) *Budget { return New("connections", MaxConnections(most)) }

// MaxConnections returns the size of that budget.
func MaxConnections(most int64) int64 {
	return max(1, most*int64(min(mayOpen(), enoughFiles))/enoughFiles)
}

func mayOpen() uint64 {
	limit := syscall.Rlimit{Cur: enoughFiles}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for a bad argument.
	return limit.Cur
}

// SpareFiles returns a listener that hangs up on new callers while the process has only a fifth of its files left.
func SpareFiles(l net.Listener) net.Listener { return sparing{l, mayOpen() / 5 * 4} }

type sparing struct {
	net.Listener
	most uint64
}

func (l sparing) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil || descriptor(conn) < l.most { // A new file gets the lowest number that is free.
			return conn, err
		}
		_ = conn.Close()
	}
}

// descriptor returns the number of a connection's file, or 0 if it has none.
func descriptor(conn net.Conn) (number uint64) {
	if socket, ok := conn.(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { number = uint64(fd) })
		}
	}
	return number
}

// greetingBytes is less than any request of HTTP/1 has, and less than the preface and settings of HTTP/2.
const greetingBytes = 32

// LimitSilent returns a listener that holds a port's share of connections whose callers have yet to send a greeting.
// One more makes it close those that stall.
func LimitSilent(l net.Listener, most int64) net.Listener { return silentLimit{l, Connections(most)} }

type silentLimit struct {
	net.Listener
	room *Budget
}

func (l silentLimit) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &greeter{Conn: conn, room: l.room, awaited: greetingBytes}
	c.caller.Evict = func() { _ = c.Close() }
	_ = l.room.Admit(context.Background(), &c.caller) // All who hold room can be evicted, so the wait ends.
	c.caller.Await(0)
	return c, nil
}

// greeter is a connection that holds room until it has sent a greeting.
type greeter struct {
	net.Conn
	room    *Budget
	caller  Caller
	awaited int
}

func (c *greeter) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.awaited > 0 {
		if c.awaited -= n; c.awaited <= 0 {
			c.room.Release(&c.caller)
		}
	}
	return n, err
}

func (c *greeter) Close() error {
	c.room.Release(&c.caller)
	return c.Conn.Close()
}
