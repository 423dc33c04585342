package rpc

import (
	"context"
	"net"
	"net/netip"
	"time"
)

// Network is the seam through which every node reaches every other.
type Network interface {
	Listen(addr string) (net.Listener, error)
	Dial(ctx context.Context, addr string) (net.Conn, error)
}

type networkKey struct{}

// WithNetwork returns a context under which the public client, whose API has no
// place for one, connects through n.
func WithNetwork(ctx context.Context, n Network) context.Context {
	return context.WithValue(ctx, networkKey{}, n)
}

// NetworkOf returns what WithNetwork was given, or else TCP.
func NetworkOf(ctx context.Context) Network {
	if n, ok := ctx.Value(networkKey{}).(Network); ok {
		return n
	}
	return TCP{}
}

// TCP is the real Network.
type TCP struct{}

// Listen implements Network.
func (TCP) Listen(addr string) (net.Listener, error) {
	config := net.ListenConfig{Control: resendSoon} // Its connections inherit that,
	config.SetMultipathTCP(false)                   // but only those of plain TCP.
	l, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return &tcpListener{TCPListener: l.(*net.TCPListener)}, nil
}

type tcpListener struct {
	*net.TCPListener
	windows windows
}

func (l *tcpListener) Accept() (net.Conn, error) {
	tcp, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c, _ := quick(tcp, nil)
	if host, ok := otherHost(c); ok {
		socket, _ := tcp.SyscallConn() // It fails only for nil.
		c = l.windows.join(c, host, func() progress { return progressOf(socket) })
	}
	return c, nil
}

// otherHost returns the address of the other end, and reports whether a network lies between.
func otherHost(c net.Conn) (netip.Addr, bool) {
	near, _ := c.LocalAddr().(*net.TCPAddr)
	far, _ := c.RemoteAddr().(*net.TCPAddr)
	return far.AddrPort().Addr(), near.AddrPort().Addr() != far.AddrPort().Addr()
}

// Dial implements Network.
func (TCP) Dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := net.Dialer{Control: resendSoon}
	return quick(hedged(ctx, func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", addr) }))
}

// redialAfter is longer than most round trips. If the first packet of a connection is
// lost, TCP waits a whole second.
const redialAfter = 200 * time.Millisecond

// hedged dials again and again while no dial is answered, and returns the connection that is made first.
func hedged(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	return hedgedAfter(ctx, 0, dial)
}

// hedgedAfter is hedged once some time has been waited. Its pauses grow, since thousands of callers may be what keeps a machine from answering.
func hedgedAfter(ctx context.Context, waited time.Duration, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	pause := max(redialAfter, waited)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	second := make(chan net.Conn, 1)
	redial := time.AfterFunc(pause, func() {
		if tcpTurns.full() { // It is more likely the process that is late than the packet.
			second <- nil
			return
		}
		c, err := hedgedAfter(ctx, waited+pause, dial)
		if second <- c; err == nil {
			cancel()
		}
	})
	c, err := dial(ctx)
	if cancel(); redial.Stop() {
		return c, err
	}
	other := <-second
	if other == nil {
		return c, err
	}
	if err == nil {
		_ = c.Close()
	}
	return other, nil
}
