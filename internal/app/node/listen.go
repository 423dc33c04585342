package node

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
	"syscall"

	"github.com/terntables/tern/internal/app/node/datadir"
	"github.com/terntables/tern/internal/rpc"
)

func checkAddrs(flag string, addrs ...string) error {
	for _, addr := range addrs {
		_, port, err := net.SplitHostPort(addr)
		if err == nil {
			_, err = strconv.ParseUint(port, 10, 16)
		}
		if err != nil {
			return fmt.Errorf("bad address %q for --%s: write it as host:port", addr, flag)
		}
	}
	return nil
}

// listen opens the address that a flag gave, until the node closes.
func (n *node) listen(ctx context.Context, flag, addr string) (net.Listener, error) {
	if err := checkAddrs(flag, addr); err != nil {
		return nil, err
	}
	var listener net.Listener
	err := datadir.AwaitRelease(ctx, func() (err error) { listener, err = rpc.TCP{}.Listen(addr); return err })
	if errors.Is(err, syscall.EADDRINUSE) {
		return nil, fmt.Errorf("the address %s is already in use: stop what is using it, or choose another with --%s", addr, flag)
	} else if err != nil {
		return nil, fmt.Errorf("%w: give --%s an address of this machine", err, flag)
	}
	n.atClose(func() { _ = listener.Close() })
	return listener, n.checkExposure(flag, listener.Addr())
}

// probe is listen for an address that etcd will open itself. It returns the
// address in numbers, the only form that etcd takes.
func (n *node) probe(ctx context.Context, flag, addr string) (string, error) {
	listener, err := n.listen(ctx, flag, addr)
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// advertised returns the address at which others reach a listener.
func advertised(listening, advertise string) (string, error) {
	host, port, err := net.SplitHostPort(listening)
	if err != nil {
		return "", err
	}
	if h, p, err := net.SplitHostPort(advertise); err == nil {
		host, port = h, p
	} else if advertise != "" {
		host = strings.Trim(advertise, "[]")
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return "", fmt.Errorf("other machines cannot connect to %s: say with --advertise by what name they know this one", listening)
	}
	addr := net.JoinHostPort(host, port)
	return addr, checkAddrs("advertise", addr)
}

// hostOf returns the host of an address that has been checked.
func hostOf(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	return host
}
