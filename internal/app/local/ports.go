package local

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"

	"github.com/terntables/tern/internal/app/node/datadir"
)

const (
	lowestFree, highestPort = 10000, 65535
	// A range with fewer ports than this is no use for several clusters.
	fewestFree = 1000
	// freeAttempts finds a port even when 99 in 100 are taken.
	freeAttempts = 2000
)

// ports reserves TCP ports for other processes to listen on. It holds the UDP
// port of the same number, which is in nobody's way, but which any other cluster
// on this machine sees. The kernel ends the reservation if this process dies.
type ports struct{ held []io.Closer }

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func (p *ports) reserve(port int) error {
	claim, err := net.ListenPacket("udp", loopback(port))
	if err != nil {
		return err
	}
	probe, err := net.Listen("tcp", loopback(port))
	if err != nil {
		_ = claim.Close()
		return err
	}
	p.held = append(p.held, claim)
	return probe.Close()
}

// require reserves a port for which no other will do.
func (p *ports) require(ctx context.Context, port int) error {
	err := datadir.AwaitRelease(ctx, func() error { return p.reserve(port) })
	if op, ok := errors.AsType[*net.OpError](err); ok {
		return fmt.Errorf("cannot use port %d (%w)", port, op.Err)
	}
	return err
}

// prefer reserves the given port if it is not zero and is free, or else any.
func (p *ports) prefer(port int) (int, error) {
	if port != 0 && p.reserve(port) == nil {
		return port, nil
	}
	outgoing, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range") // Absent on other systems.
	var err error
	lowest, highest := freeRange(string(outgoing))
	for range freeAttempts {
		port = lowest + rand.N(highest-lowest+1)
		if err = p.reserve(port); err == nil {
			return port, nil
		}
	}
	return 0, fmt.Errorf("found no free port from %d to %d: %w", lowest, highest, err)
}

// freeRange returns ports that the kernel does not give to outgoing connections,
// if there are enough. Otherwise one of those could take the port of a node that
// is down, and keep it from coming back.
func freeRange(outgoing string) (lowest, highest int) {
	var first, last int
	if _, err := fmt.Sscan(outgoing, &first, &last); err != nil {
		first, last = 32768, highestPort // Linux's default start. That of macOS is higher.
	}
	switch {
	case first-lowestFree >= fewestFree:
		return lowestFree, first - 1
	case highestPort-last >= fewestFree:
		return max(last+1, lowestFree), highestPort
	}
	return lowestFree, highestPort
}

func (p *ports) release() {
	for _, claim := range p.held {
		_ = claim.Close()
	}
	p.held = nil
}
