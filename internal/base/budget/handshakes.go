package budget

import (
	"net"
	"net/netip"
	"runtime"
	"sync"

	"golang.org/x/time/rate"
)

const (
	// A host that has never been let in gets handshakesPerS, which take about a hundredth
	// of a core. The burst is for the connections that an honest one opens all at once.
	handshakesPerS, handshakeBurst = 10, 200
	// maxHosts is many times a large cluster and its clients. With one more, all are forgotten.
	maxHosts = 1 << 16
	// siteBits of an IPv6 address name its owner, who may choose the rest.
	siteBits = 64
)

// Handshakes shares the processor time that one port spends on TLS handshakes. One limit
// for all would be used up by strangers, so each host has its own, until somebody there
// has shown good credentials. The zero value is ready for use.
type Handshakes struct {
	mu    sync.Mutex
	hosts map[netip.Addr]*rate.Limiter // A trusted host's is nil. Guarded by mu.
}

// Limit returns a listener that hangs up on a host over its limit. That costs no goroutine,
// so a flood takes its turn among the node's work as one task, however wide it is. This
// machine's own processes could take its time anyway, and have no limit.
func (h *Handshakes) Limit(l net.Listener) net.Listener { return limitedListener{l, h} }

type limitedListener struct {
	net.Listener
	handshakes *Handshakes
}

func (l limitedListener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if from := hostOf(c.RemoteAddr()); from == hostOf(c.LocalAddr()) || l.handshakes.allow(from) {
			return c, nil
		}
		_ = c.Close()
		runtime.Gosched() // Or it would keep its thread for a whole slice of time.
	}
}

// Trust lifts the limit of the host of a caller who has been let in.
func (h *Handshakes) Trust(caller net.Addr) {
	host := hostOf(caller)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.set(host, nil)
}

func (h *Handshakes) allow(host netip.Addr) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	limit, met := h.hosts[host]
	if !met {
		limit = rate.NewLimiter(handshakesPerS, handshakeBurst)
		h.set(host, limit)
	}
	return limit == nil || limit.Allow()
}

func (h *Handshakes) set(host netip.Addr, limit *rate.Limiter) {
	if h.hosts == nil || len(h.hosts) > maxHosts {
		h.hosts = map[netip.Addr]*rate.Limiter{}
	}
	h.hosts[host] = limit
}

// hostOf returns the zero address on a network that is not IP.
func hostOf(addr net.Addr) netip.Addr {
	parsed, _ := netip.ParseAddrPort(addr.String())
	host := parsed.Addr().Unmap()
	if host.Is6() {
		return netip.PrefixFrom(host, siteBits).Masked().Addr()
	}
	return host
}
